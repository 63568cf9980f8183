package dev.shardlog.node.history;

import static dev.shardlog.client.api.HttpApi.await;
import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.client.api.ShardList;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.client.MetadataClient;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.FolderDisk;
import dev.shardlog.host.SocketNetwork;
import dev.shardlog.metadata.StoppedMembers;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.local.ClusterFile;
import dev.shardlog.node.local.LocalCluster;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;

/**
 * Measures two local clusters in turn, one empty and one with a {@link Past}. The arguments are an empty folder, the
 * first of 100 ports, the terabytes of history, and the size of a broker's old files in MiB.
 */
final class LongHistory {
    private static final int SHARDS = 256;

    /** Each adds a segment to every chain, so with many more the empty cluster would have a history too. */
    private static final int SWITCHES = 40;

    private static final int FETCHES = 20;
    private static final Map<String, List<Double>> SAMPLES = new TreeMap<>();

    private final String name;
    private final LocalCluster cluster;
    private final ClusterFile manifest;
    private final ShardlogClient client;
    private final HttpApi api;
    private final Producer producer;

    private LongHistory(String name, Path dir, int port, Past past) throws Exception {
        this.name = name;
        ClusterOptions options = ClusterOptions.DEFAULT.with(
                Map.of("shards", SHARDS, "port", port, "indexers", 1, "replicas", 1, "object_stores", 1));
        cluster = LocalCluster.create(dir, options, LocalCluster.Lifetime.THIS_PROCESS);
        manifest = cluster.manifest();
        List<FolderDisk> members = new ArrayList<>();
        for (ClusterFile.Entry member : manifest.nodes(Role.METADATA)) {
            members.add(new FolderDisk(dir.resolve(member.data()).resolve("state")));
        }
        StoppedMembers.edit(members, Past::skipEpoch);
        cluster.up();
        cluster.down();
        note("metadata, MB", Wire.encode(StoppedMembers.edit(members, past::prependTo)).length / 1e6);
        manifest.nodes(Role.BROKER)
                .forEach(broker -> past.fill(dir.resolve(broker.data()).resolve("state")));
        time("cold start of every node, ms", cluster::up);
        client = ShardlogClient.connect(manifest.urls(), manifest.token());
        api = client.http();
        producer = client.newProducer(ProducerOptions.DEFAULT);
    }

    public static void main(String[] arguments) throws Exception {
        Path dir = Path.of(arguments[0]);
        int port = Integer.parseInt(arguments[1]);
        int segments = (int) Math.ceil(Double.parseDouble(arguments[2]) * 1e12 / SHARDS / Past.SEGMENT_BYTES);
        int fileBytes = Integer.parseInt(arguments[3]) << 20;
        List<LongHistory> both = List.of(
                new LongHistory("full", dir.resolve("full"), port, new Past(SHARDS, segments, fileBytes)),
                new LongHistory("empty", dir.resolve("empty"), port + 50, new Past(SHARDS, 0, fileBytes)));
        try {
            for (int round = 0; round < SWITCHES; round++) {
                for (LongHistory one : round % 4 < 2 ? both : both.reversed()) {
                    one.switchTo(round % 2 == 0 ? ClusterOptions.OBJECTS : ClusterOptions.BROKERS);
                }
            }
            for (LongHistory one : both) {
                one.idle();
                one.metadata();
                one.restarts();
            }
        } finally {
            SAMPLES.forEach((what, samples) -> {
                samples.sort(null);
                System.out.printf(
                        "%-64s median %9.2f  max %9.2f  of %d%n",
                        what, samples.get(samples.size() / 2), samples.getLast(), samples.size());
            });
            for (LongHistory one : both) {
                one.client.close();
                one.cluster.down();
            }
        }
    }

    /** Polls as the command does, while a batch that touches most shards is always in flight. */
    private void switchTo(String backend) throws Exception {
        List<Write> batch = IntStream.range(0, 2 * SHARDS)
                .mapToObj(id -> Write.upsert("things", "id-" + id, "{\"n\": 1}"))
                .toList();
        await(producer.append(batch));
        long version = await(api.whereabouts()).orderVersion();
        time("switch to " + backend + ", ms", () -> {
            await(api.orderSwitch(backend, null, version));
            CompletableFuture<?> writing = producer.append(batch);
            while (!await(api.whereabouts()).shards().stream().allMatch(ShardList.ShardView::settled)) {
                writing = writing.isDone() ? producer.append(batch) : writing;
                Thread.sleep(2);
            }
            return backend;
        });
        Thread.sleep(150);
    }

    private void idle() throws Exception {
        for (String path : List.of("/_log/shards", "/_log/backends", "/_log/consumers", "/_cluster/status")) {
            for (int round = 0; round < 9; round++) {
                time("GET " + path + ", ms", () -> await(api.call("GET", path, "")));
            }
        }
        ProcessHandle broker = cluster.process("broker-1").orElseThrow();
        Duration before = broker.info().totalCpuDuration().orElseThrow();
        Thread.sleep(5000);
        note(
                "an idle broker's CPU, ms a second",
                broker.info().totalCpuDuration().orElseThrow().minus(before).toMillis() / 5.0);
        for (String node : List.of("broker-1", "metadata-1")) {
            note(
                    "live heap of " + node + ", MB",
                    liveBytes(cluster.process(node).orElseThrow()) / 1e6);
        }
    }

    /** Commits, first alone and then while new nodes fetch the whole state, one after another. */
    private void metadata() throws Exception {
        List<Address> members = manifest.nodes(Role.METADATA).stream()
                .map(ClusterFile.Entry::address)
                .toList();
        try (EventLoop loop = new EventLoop("commits", Throwable::printStackTrace)) {
            MetadataClient metadata = connect(loop, members);
            Callable<ClusterState> commit = () ->
                    loop.call(() -> metadata.commit(new MemberCommand.Fence(1))).get();
            commit.call();
            for (int round = 0; round < 200; round++) {
                time("commit, ms", commit);
            }
            for (int round = 0; round < FETCHES; round++) {
                try (EventLoop fresh = new EventLoop("fetch", Throwable::printStackTrace)) {
                    long startNs = System.nanoTime();
                    MetadataClient newcomer = connect(fresh, members);
                    while (newcomer.state().version() == 0) {
                        time("commit during a fetch, ms", commit);
                    }
                    note("a node's first fetch, ms", (System.nanoTime() - startNs) / 1e6);
                }
            }
        }
    }

    private MetadataClient connect(EventLoop loop, List<Address> members) throws IOException {
        SocketNetwork network = new SocketNetwork(loop, cluster.credentials());
        return loop.call(() -> new MetadataClient(loop, network, members));
    }

    private void restarts() throws Exception {
        for (Role role : Role.values()) {
            String node = manifest.nodes(role).getFirst().name();
            cluster.kill(node);
            while (isGreen()) {
                Thread.sleep(20);
            }
            time("restart of " + node + " until green, ms", () -> {
                cluster.start(node);
                while (!isGreen()) {
                    Thread.sleep(20);
                }
                return node;
            });
        }
    }

    private boolean isGreen() {
        return await(api.healthOrRed()).status() == Health.Color.GREEN;
    }

    private static long liveBytes(ProcessHandle process) throws IOException {
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        Process histogram = new ProcessBuilder(jcmd, Long.toString(process.pid()), "GC.class_histogram").start();
        String text = new String(histogram.getInputStream().readAllBytes(), UTF_8).strip();
        return Long.parseLong(text.substring(text.lastIndexOf(' ') + 1));
    }

    private void time(String what, Callable<?> action) throws Exception {
        long startNs = System.nanoTime();
        action.call();
        note(what, (System.nanoTime() - startNs) / 1e6);
    }

    private void note(String what, double value) {
        SAMPLES.computeIfAbsent(what + ": " + name, unseen -> new ArrayList<>()).add(value);
    }
}
