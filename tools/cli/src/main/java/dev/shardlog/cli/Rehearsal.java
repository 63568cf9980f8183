package dev.shardlog.cli;

import static dev.shardlog.client.api.HttpApi.await;

import dev.shardlog.client.Producer;
import dev.shardlog.client.ProducerOptions;
import dev.shardlog.client.ShardlogClient;
import dev.shardlog.client.api.Health;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.host.PortBlock;
import dev.shardlog.node.Node;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.node.config.PrivateFiles;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/**
 * Plays the main job once, with every role in one process. The launcher has the JVM record which classes that loads,
 * so that real nodes have them ready: at their start, and in their first switch.
 */
public final class Rehearsal {
    private static final Duration LIMIT = Duration.ofSeconds(90);
    private static final String INDEX = "products";

    private Rehearsal() {}

    /** Takes a folder that does not exist yet. */
    public static void main(String[] words) throws IOException, InterruptedException {
        Thread.setDefaultUncaughtExceptionHandler((thread, error) -> giveUp(error));
        Thread.ofVirtual().start(Rehearsal::watchTheTime);
        Path dir = Path.of(words[0]);
        ClusterOptions options =
                ClusterOptions.DEFAULT.with(Map.of("shards", 2, "writers", 1, "indexers", 1, "retention", "1s"));
        PortBlock ports = PortBlock.forCluster(options.mostPorts());
        Blueprint blueprint = Blueprint.onLoopback(options.with(Map.of("port", ports.first())), null);
        blueprint.create(dir);
        List<Node> nodes = new ArrayList<>();
        for (NodeConfig node : blueprint.nodes()) {
            Path file = Blueprint.configFile(dir, node.name());
            nodes.add(Node.start(NodeConfig.read(file), file, Rehearsal::giveUp));
        }
        Path token = dir.resolve("token");
        PrivateFiles.replace(token, blueprint.token());
        List<URI> urls = List.of(URI.create(nodes.getFirst().config().apiUrl()));
        try (HttpApi api = new HttpApi(urls, blueprint.token())) {
            while (!api.health()
                    .handle((health, error) -> error == null && health.status() == Health.Color.GREEN)
                    .join()) {
                Thread.sleep(Duration.ofMillis(50));
            }
        }
        try (ShardlogClient client = ShardlogClient.connect(urls, blueprint.token())) {
            Producer producer = client.newProducer(ProducerOptions.DEFAULT);
            for (String command :
                    List.of("status", "switch --no-guard --to objects", "switch --no-guard --to brokers")) {
                String[] line = Stream.concat(
                                Stream.of(command.split(" ")),
                                Stream.of("--url=" + urls.getFirst(), "--token-file=" + token))
                        .toArray(String[]::new);
                Invariants.require(Shardlog.commandLine().execute(line) == 0, command + " succeeds");
                writeAndRead(producer, client.http());
            }
        }
        for (Node node : nodes) {
            node.close();
        }
        ports.close();
        System.exit(0);
    }

    private static void writeAndRead(Producer producer, HttpApi api) {
        await(producer.append(IntStream.range(0, 20)
                .mapToObj(number -> "sku-" + number)
                .flatMap(id -> Stream.of(
                        Write.delete(INDEX, id),
                        Write.upsert(INDEX, id, "{\"title\": \"Steel kettle\", \"price\": 24.5, \"stock\": 8}"),
                        Write.set(INDEX, id, "{\"price\": 22.5}"),
                        Write.add(INDEX, id, "{\"stock\": -1}")))
                .toList()));
        await(api.get(INDEX, "sku-1"));
        await(api.refresh(INDEX));
        await(api.search(INDEX, "{\"query\": {\"match\": {\"title\": \"kettle\"}}}"));
        await(api.count(INDEX, "{\"query\": {\"range\": {\"price\": {\"lt\": 30}}}}"));
        await(api.shards());
    }

    private static void watchTheTime() {
        try {
            Thread.sleep(LIMIT);
            giveUp(new IllegalStateException("the rehearsal took over " + LIMIT.toSeconds() + " s"));
        } catch (InterruptedException unexpected) {
            giveUp(unexpected);
        }
    }

    private static void giveUp(Throwable cause) {
        cause.printStackTrace(System.err);
        Runtime.getRuntime().halt(1);
    }
}
