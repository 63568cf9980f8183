package dev.shardlog.objectstore;

import dev.shardlog.bucket.BucketConfig;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** Holds the contract, and so the bundled store, to an independent server. It needs {@code minio} on the path. */
@Tag("outside")
class MinioBucketTest extends BucketContract {
    private Process minio;
    private BucketConfig config;

    @BeforeAll
    @Timeout(120)
    void start(@TempDir Path folder) throws Exception {
        String address = "127.0.0.1:" + RealStore.freePort();
        config = new BucketConfig(List.of(URI.create("http://" + address)), "us-east-1", "logs", RealStore.KEYS);
        Files.createDirectories(folder.resolve("data/logs")); // On one drive, a folder is a bucket.
        ProcessBuilder command = new ProcessBuilder(
                        "minio", "server", "--address", address, "--certs-dir", "certs", "data")
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("minio.log").toFile());
        command.environment().put("MINIO_ROOT_USER", RealStore.KEYS.accessKey());
        command.environment().put("MINIO_ROOT_PASSWORD", RealStore.KEYS.secretKey());
        for (String feature : List.of("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE")) {
            command.environment().put(feature, "off");
        }
        minio = command.start();
        try (Client first = new Client(config, "start")) {
            first.insist(bucket -> bucket.put("ready", bytes(1)));
        }
    }

    @AfterAll
    void stop() throws InterruptedException {
        minio.destroyForcibly().waitFor();
    }

    @Override
    BucketConfig config() {
        return config;
    }
}
