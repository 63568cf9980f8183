package dev.shardlog.cli.levels;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.node.Node;
import dev.shardlog.node.config.Blueprint;
import dev.shardlog.node.config.ClusterOptions;
import dev.shardlog.node.config.NodeConfig;
import dev.shardlog.testkit.Ports;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;

/** A second bucket that needs no outside program: the bundled store of a cluster whose other nodes never start. */
final class SecondStore implements AutoCloseable {
    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private final Node store;
    private final Path description;

    SecondStore(Path dir) throws IOException {
        Blueprint.onLoopback(ClusterOptions.DEFAULT.with(Map.of("object_stores", 1, "port", Ports.block())), null)
                .create(dir);
        Path file = Blueprint.configFile(dir, "object-store-1");
        // By its usual access key, the first cluster would take it for its own stores.
        Path secrets = file.resolveSibling(NodeConfig.read(file).secrets());
        Files.writeString(secrets, Files.readString(secrets).replaceAll("(access_key: ).*", "$1spare"));
        store = Node.start(NodeConfig.read(file), file, fatal::add);
        BucketConfig bucket = store.bucket();
        BucketConfig.Keys keys = requireNonNull(bucket.keys());
        description = Files.writeString(
                dir.resolve("bucket.yaml"),
                "{endpoints: ['%s'], region: %s, name: %s, keys: {access_key: %s, secret_key: '%s'}}"
                        .formatted(
                                bucket.endpoints().getFirst(),
                                bucket.region(),
                                bucket.name(),
                                keys.accessKey(),
                                keys.secretKey()));
    }

    /** A file for {@code --to}. */
    Path description() {
        return description;
    }

    @Override
    public void close() throws IOException {
        store.close();
        assertThat(fatal).isEmpty();
    }
}
