package dev.shardlog.cli.differential;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.local.LocalCluster;
import java.io.File;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Starts shardlog or OpenSearch with two copies of every document and an fsync before each answer, and times it with
 * the same requests: {@code Race shardlog|opensearch DOCUMENTS PORT [variants|retail]}.
 */
public final class Race {
    private Race() {}

    public static void main(String[] arguments) throws Exception {
        int documents = Integer.parseInt(arguments[1]);
        int port = Integer.parseInt(arguments[2]);
        Path dir = Files.createTempDirectory("race");
        List<AutoCloseable> running = new ArrayList<>();
        try {
            boolean ours = arguments[0].equals("shardlog");
            List<Api> nodes = ours ? shardlog(dir, port, running) : openSearch(dir, port, running);
            // The number of shardlog's shards belongs to the cluster, not to the index.
            String settings = ours
                    ? "{}"
                    : "{\"number_of_shards\":%d,\"number_of_replicas\":1,\"translog.flush_threshold_size\":\"2gb\"}"
                            .formatted(Integer.getInteger("primaries", 8));
            RaceCourse course = new RaceCourse(nodes, documents, Race::serverCpu);
            if (arguments.length > 3 && arguments[3].equals("retail")) {
                new RetailCourse(course, documents).run(settings, () -> {
                    if (!ours) {
                        course.send("POST", "/catalog/_flush", "");
                    }
                    printDisk(dir, ours);
                });
            } else if (arguments.length > 3) {
                new VariantCourse(course, documents, ours).run(settings);
            } else {
                course.run(settings);
            }
        } finally {
            for (AutoCloseable server : running) {
                server.close();
            }
            new ProcessBuilder("rm", "-rf", dir.toString()).start().waitFor();
        }
    }

    private static List<Api> shardlog(Path dir, int port, List<AutoCloseable> running) throws Exception {
        ClusterOptions options = ClusterOptions.DEFAULT.with(Map.of("port", port, "writers", 1, "object_stores", 1));
        LocalCluster cluster = LocalCluster.create(dir, options, LocalCluster.Lifetime.THIS_PROCESS);
        running.add(cluster::down);
        cluster.up();
        String token = cluster.manifest().token();
        return cluster.manifest().urls().stream()
                .map(url -> new Api(url, token))
                .toList();
    }

    private static List<Api> openSearch(Path dir, int port, List<AutoCloseable> running) throws Exception {
        List<OpenSearchServer> servers = new ArrayList<>();
        for (int node = 0; node < 2; node++) {
            List<String> settings = List.of(
                    "node.name=node-" + node,
                    "discovery.seed_hosts=127.0.0.1:" + (port + 1),
                    "cluster.initial_cluster_manager_nodes=node-0",
                    "indices.memory.index_buffer_size=25%");
            servers.add(new OpenSearchServer(dir.resolve("node-" + node), port + 2 * node, "4g", settings));
            running.add(servers.getLast());
        }
        for (OpenSearchServer server : servers) {
            server.awaitStart();
        }
        assertThat(servers.getFirst()
                        .api
                        .succeed("GET", "/_cluster/health?wait_for_nodes=2", "")
                        .get("number_of_nodes")
                        .intValue())
                .isEqualTo(2);
        return IntStream.range(0, servers.size())
                .mapToObj(node -> servers.get(node).api)
                .toList();
    }

    /** Of each node's data. */
    private static void printDisk(Path dir, boolean ours) {
        for (File node : requireNonNull(dir.toFile().listFiles(File::isDirectory))) {
            System.out.println(
                    "disk " + node.getName() + " " + bytesIn(ours ? node : new File(node, "data")) / 1_000_000 + " MB");
        }
    }

    /** A file that is deleted meanwhile counts as empty. */
    private static long bytesIn(File file) {
        File[] within = file.listFiles();
        return within == null
                ? file.length()
                : Stream.of(within).mapToLong(Race::bytesIn).sum();
    }

    private static Duration serverCpu() {
        return ProcessHandle.current()
                .descendants()
                .flatMap(process -> process.info().totalCpuDuration().stream())
                .reduce(Duration.ZERO, Duration::plus);
    }
}
