package dev.shardlog.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.shardlog.host.EventLoop;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;

/** A client of the cluster "c", and a server that gives whatever answers a test sets. */
abstract class MockStore {
    static final String ERROR = "<Error><Code>InternalError</Code><Message>not stored</Message></Error>";
    static final Map<String, String> TAGGED = Map.of("ETag", "\"1\"");

    record Asked(String method, String query, @Nullable String md5, String body) {}

    record Answer(int status, Map<String, String> headers, String body) {}

    private final HttpServer server;
    final EventLoop loop = new EventLoop("client", Throwable::printStackTrace);
    final List<Asked> asked = new CopyOnWriteArrayList<>();
    final BucketConfig config;
    final S3Bucket bucket;
    volatile Function<Asked, Answer> answers = request -> new Answer(500, Map.of(), ERROR);

    MockStore() {
        try {
            server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
        } catch (IOException error) {
            throw new UncheckedIOException(error);
        }
        server.createContext("/", this::serve);
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        config = new BucketConfig(List.of(endpoint), "us-east-1", "logs", new BucketConfig.Keys("a", "b"));
        bucket = new S3Bucket(loop, config, "c", Duration.ofSeconds(60));
    }

    @AfterEach
    void stop() {
        bucket.close();
        loop.close();
        server.stop(0);
    }

    private void serve(HttpExchange exchange) throws IOException {
        try (exchange) {
            Asked request = new Asked(
                    exchange.getRequestMethod(),
                    String.valueOf(exchange.getRequestURI().getQuery()),
                    exchange.getRequestHeaders().getFirst("Content-MD5"),
                    new String(exchange.getRequestBody().readAllBytes(), UTF_8));
            asked.add(request);
            Answer answer = answers.apply(request);
            answer.headers().forEach(exchange.getResponseHeaders()::add);
            byte[] body = answer.body().getBytes(UTF_8);
            exchange.sendResponseHeaders(answer.status(), body.length == 0 ? -1 : body.length);
            exchange.getResponseBody().write(body);
        }
    }

    void answer(Map<String, String> headers, String body) {
        answers = request -> new Answer(200, headers, body);
    }

    <T> T await(Function<Bucket, CompletableFuture<T>> call) {
        try {
            return completedFuture(bucket).thenComposeAsync(call, loop).join();
        } catch (CompletionException error) {
            throw Failure.of(error);
        }
    }

    static Answer refusal(int status, String code) {
        return new Answer(status, Map.of(), "<Error><Code>" + code + "</Code></Error>");
    }
}
