package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.shardlog.host.EventLoop;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The client against a server that takes twice its timeout to move a large object. Busy cores can only cost attempts. */
class NarrowLinkTest {
    private static final Duration TIMEOUT = Duration.ofMillis(500);
    private static final int PIECES = 20;
    private static final int PIECE_BYTES = 32 << 10;
    private static final int ATTEMPTS = 20;
    private static final int TRICKLED_BYTES = 20 * PIECES;

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final ExecutorService threads = Executors.newVirtualThreadPerTaskExecutor();
    private final EventLoop loop = new EventLoop("client", Throwable::printStackTrace);
    private final S3Bucket bucket;

    NarrowLinkTest() throws IOException {
        server.createContext("/", this::serve);
        server.setExecutor(threads);
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        BucketConfig config = new BucketConfig(List.of(endpoint), "us-east-1", "logs", new BucketConfig.Keys("a", "b"));
        bucket = new S3Bucket(loop, config, "c", TIMEOUT);
    }

    @AfterEach
    void stop() {
        bucket.close();
        loop.close();
        threads.shutdownNow();
        server.stop(0);
    }

    private void serve(HttpExchange exchange) throws IOException {
        String path = exchange.getRequestURI().getPath();
        try (exchange) {
            if (exchange.getRequestMethod().equals("PUT")) {
                while (exchange.getRequestBody().readNBytes(PIECE_BYTES).length == PIECE_BYTES) {
                    Thread.sleep(TIMEOUT.multipliedBy(2).dividedBy(PIECES));
                }
                exchange.getResponseHeaders().add("ETag", "\"1\"");
                exchange.sendResponseHeaders(200, -1);
                return;
            }
            exchange.sendResponseHeaders(200, (long) PIECES * PIECE_BYTES);
            for (int sent = 0; path.endsWith("trickles") && sent < TRICKLED_BYTES; sent++) {
                exchange.getResponseBody().write(0);
                exchange.getResponseBody().flush();
                Thread.sleep(TIMEOUT.dividedBy(PIECES));
            }
            if (path.endsWith("trickles")) {
                exchange.getResponseBody().write(new byte[PIECES * PIECE_BYTES - TRICKLED_BYTES]);
                return;
            }
            for (int piece = 0; piece < PIECES; piece++) {
                exchange.getResponseBody().write(new byte[PIECE_BYTES]);
                exchange.getResponseBody().flush();
                Thread.sleep(
                        path.endsWith("stalls")
                                ? Duration.ofDays(1)
                                : TIMEOUT.multipliedBy(2).dividedBy(PIECES));
            }
        } catch (InterruptedException stopped) {
            Thread.currentThread().interrupt();
        }
    }

    private <T> T insist(int attempts, Supplier<CompletableFuture<T>> call) {
        AtomicInteger made = new AtomicInteger();
        return completedFuture(call)
                .thenComposeAsync(
                        each -> loop.retry(Duration.ZERO, () -> made.incrementAndGet() < attempts, each), loop)
                .join();
    }

    @Test
    void aGetGoesOnWhileItsBytesKeepComing() {
        assertThat(insist(ATTEMPTS, () -> bucket.get("large")).orElseThrow()).hasSize(PIECES * PIECE_BYTES);
    }

    @Test
    void aGetWhoseBytesStopIsGivenUp() {
        assertThatThrownBy(() -> insist(2, () -> bucket.get("stalls")))
                .hasMessageContaining("the object came too slowly");
    }

    @Test
    void aGetThatTricklesIsGivenUp() {
        assertThatThrownBy(() -> insist(1, () -> bucket.get("trickles")))
                .hasMessageContaining("the object came too slowly");
    }

    @Test
    void aPutGetsThroughWhileSmallCallsAreAnswered() {
        assertThat(insist(ATTEMPTS, () -> {
                    loop.detach(bucket.put("small", new byte[1]));
                    return bucket.put("large", new byte[PIECES * PIECE_BYTES]);
                }))
                .isNotNull();
    }
}
