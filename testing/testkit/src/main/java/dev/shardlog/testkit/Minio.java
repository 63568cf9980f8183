package dev.shardlog.testkit;

import dev.shardlog.bucket.BucketConfig;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;

/** An independent S3 server on loopback, with one bucket. It needs {@code minio} on the path, and takes a moment to answer. */
public final class Minio implements AutoCloseable {
    private static final BucketConfig.Keys KEYS = new BucketConfig.Keys("minio-access", "minio-secret-of-a-test");

    private final Process process;
    private final BucketConfig config;

    public Minio(Path folder) throws IOException {
        String address = "127.0.0.1:" + Ports.one();
        config = new BucketConfig(List.of(URI.create("http://" + address)), "us-east-1", "logs", KEYS);
        Files.createDirectories(folder.resolve("data/logs")); // On one drive, a folder is a bucket.
        ProcessBuilder command = new ProcessBuilder(
                        "minio", "server", "--address", address, "--certs-dir", "certs", "data")
                .directory(folder.toFile())
                .redirectErrorStream(true)
                .redirectOutput(folder.resolve("minio.log").toFile());
        command.environment().put("MINIO_ROOT_USER", KEYS.accessKey());
        command.environment().put("MINIO_ROOT_PASSWORD", KEYS.secretKey());
        for (String feature : List.of("MINIO_UPDATE", "MINIO_BROWSER", "MINIO_CALLHOME_ENABLE")) {
            command.environment().put(feature, "off");
        }
        process = command.start();
    }

    public BucketConfig config() {
        return config;
    }

    @Override
    public void close() {
        process.destroyForcibly().onExit().join();
    }
}
