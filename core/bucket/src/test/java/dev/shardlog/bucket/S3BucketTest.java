package dev.shardlog.bucket;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.catchThrowableOfType;

import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import dev.shardlog.host.EventLoop;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.time.Duration;
import java.util.Base64;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The client against a server that gives whatever answers a test sets. */
class S3BucketTest {
    private static final String ERROR = "<Error><Code>InternalError</Code><Message>not stored</Message></Error>";
    private static final Map<String, String> TAGGED = Map.of("ETag", "\"1\"");

    private record Asked(
            String method, String query, @Nullable String md5, String body) {}

    private record Answer(int status, Map<String, String> headers, String body) {}

    private final HttpServer server = HttpServer.create(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0), 0);
    private final EventLoop loop = new EventLoop("client", Throwable::printStackTrace);
    private final List<Asked> asked = new CopyOnWriteArrayList<>();
    private final S3Bucket bucket;
    private volatile Function<Asked, Answer> answers = request -> new Answer(500, Map.of(), ERROR);

    S3BucketTest() throws IOException {
        server.createContext("/", this::serve);
        server.start();
        URI endpoint = URI.create("http://127.0.0.1:" + server.getAddress().getPort());
        BucketConfig config = new BucketConfig(List.of(endpoint), "us-east-1", "logs", new BucketConfig.Keys("a", "b"));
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

    private void answer(Map<String, String> headers, String body) {
        answers = request -> new Answer(200, headers, body);
    }

    private <T> T await(Function<Bucket, CompletableFuture<T>> call) {
        try {
            return completedFuture(bucket).thenComposeAsync(call, loop).join();
        } catch (CompletionException error) {
            throw Failure.of(error);
        }
    }

    private <T> void assertUnknown(Function<Bucket, CompletableFuture<T>> call) {
        assertThat(catchThrowableOfType(Failure.class, () -> await(call)))
                .extracting(Failure::kind)
                .isEqualTo(Failure.Kind.UNKNOWN);
    }

    private static Answer page(@Nullable String key, @Nullable String token) {
        return new Answer(
                200,
                Map.of(),
                "<ListBucketResult><IsTruncated>" + (token != null) + "</IsTruncated>"
                        + (token == null ? "" : "<NextContinuationToken>" + token + "</NextContinuationToken>")
                        + (key == null ? "" : "<Contents><Key>c/" + key + "</Key><Size>1</Size></Contents>")
                        + "</ListBucketResult>");
    }

    @Test
    void aStatusOf200ProvesNothingByItself() {
        for (String body : List.of(ERROR, "<html>Please sign in</html>")) {
            answer(Map.of(), body);
            assertUnknown(any -> bucket.put("a", new byte[1]));
            assertUnknown(any -> bucket.list("", ""));
        }
        answer(TAGGED, ERROR);
        assertUnknown(any -> bucket.put("a", new byte[1]));
        assertUnknown(any -> bucket.delete(List.of("a")));
    }

    @Test
    void aDeleteCarriesItsMd5AndAPutDoesNotPayForOne() throws NoSuchAlgorithmException {
        answer(TAGGED, "");
        await(any -> bucket.put("a", new byte[1]));
        answer(Map.of(), "<DeleteResult/>");
        await(any -> bucket.delete(List.of("a")));
        assertThat(asked).filteredOn(request -> request.method().equals("PUT")).allMatch(put -> put.md5() == null);
        Asked delete = asked.stream()
                .filter(request -> request.method().equals("POST"))
                .findFirst()
                .orElseThrow();
        byte[] md5 = MessageDigest.getInstance("MD5").digest(delete.body().getBytes(UTF_8));
        assertThat(delete.md5()).isEqualTo(Base64.getEncoder().encodeToString(md5));
    }

    @Test
    void aListingFollowsTokensThroughEmptyPages() {
        answers = request -> request.query().contains("token=three")
                ? page("b", null)
                : request.query().contains("token=two")
                        ? page(null, "three")
                        : request.query().contains("token=one") ? page("a", "two") : page(null, "one");
        List<Bucket.Item> all = await(any -> bucket.listAll("", ""));
        assertThat(all).extracting(Bucket.Item::key).containsExactly("a", "b");
        assertThat(await(any -> bucket.list("", "")).items())
                .extracting(Bucket.Item::key)
                .containsExactly("a");

        answers = request -> page(null, "same");
        assertUnknown(any -> bucket.listAll("", ""));
    }

    @Test
    void versioningIsAskedForOrElseSeenInAPut() {
        for (String status : List.of("Enabled", "Suspended")) {
            answer(Map.of(), "<VersioningConfiguration><Status>" + status + "</Status></VersioningConfiguration>");
            assertThat(await(Bucket::isVersioned)).isEqualTo(status.equals("Enabled"));
        }
        for (String version : List.of("v1", "null")) {
            answer(Map.of("ETag", "\"1\"", "x-amz-version-id", version), "");
            await(any -> bucket.put("a", new byte[1]));
            answers = request -> new Answer(403, Map.of(), "<Error><Code>AccessDenied</Code></Error>");
            assertThat(await(Bucket::isVersioned)).isEqualTo(version.equals("v1"));
        }
    }
}
