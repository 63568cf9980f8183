package dev.shardlog.objectlog;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import com.sun.net.httpserver.HttpServer;
import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.host.EventLoop;
import dev.shardlog.testkit.KnownBug;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** The keys may not read a bucket's lifecycle rules. Nothing else shows one that moves objects to cold storage. */
final class HiddenLifecycleTest {
    private static final byte[] DENIED = "<Error><Code>AccessDenied</Code></Error>".getBytes(UTF_8);

    @Test
    @KnownBug(id = "hang-853", failsWith = "an objection to the bucket")
    void itIsNotTakenForABucketWithoutRules() throws IOException {
        HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        server.createContext("/", exchange -> {
            try (exchange) {
                exchange.sendResponseHeaders(403, DENIED.length);
                exchange.getResponseBody().write(DENIED);
            }
        });
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        BucketConfig config = new BucketConfig(List.of(endpoint), "us-east-1", "logs", new BucketConfig.Keys("a", "b"));
        try (EventLoop loop = new EventLoop("client", Throwable::printStackTrace);
                S3Bucket bucket = new S3Bucket(loop, config, "c", Duration.ofSeconds(60))) {
            completedFuture(bucket).thenComposeAsync(S3Bucket::learnRules, loop).join();
            assertThat(bucket.expiry()).as("an objection to the bucket").isPresent();
        } finally {
            server.stop(0);
        }
    }
}
