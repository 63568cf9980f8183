package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.HttpApi;
import dev.shardlog.gateway.operate.SearchMeter;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.HttpServer;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import java.util.function.Consumer;
import java.util.function.Function;
import tools.jackson.databind.JsonNode;

/** A gateway on a real socket, in front of a {@link FakeCluster}. */
final class Served implements AutoCloseable {
    static final String TOKEN = "s3cret";

    record Answer(int status, String text, HttpResponse<?> response) {
        JsonNode json() {
            return ApiJson.MAPPER.readTree(text);
        }

        /** Asserts an error in OpenSearch's shape that names its cause. */
        void isRefusal(int expected, String cause) {
            assertThat(status).as(text).isEqualTo(expected);
            assertThat(json().required("status").intValue()).isEqualTo(expected);
            assertThat(json().requiredAt("/error/type").stringValue()).endsWith("_exception");
            assertThat(json().requiredAt("/error/reason").stringValue()).contains(cause);
        }
    }

    private final List<Throwable> fatal = new CopyOnWriteArrayList<>();
    private final EventLoop loop = new EventLoop("gateway", fatal::add);
    private final HttpClient http =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
    final FakeCluster cluster = new FakeCluster(loop);
    final URI url;
    final HttpApi api;

    Served() {
        this(2, Gateway.LIMITS);
    }

    /** With a negative number of indexers, the cluster is not created. */
    Served(int indexers, HttpServer.Limits limits) {
        this(indexers, limits, new SearchMemory(1 << 30));
    }

    Served(int indexers, HttpServer.Limits limits, SearchMemory memory) {
        Gateway gateway = loop.call(() -> {
            if (indexers >= 0) {
                cluster.create(indexers);
            }
            SearchClient search = new SearchClient(loop, cluster, cluster, cluster::tails, memory, "writer-1");
            return new Gateway(
                    loop, "writer-1", TOKEN::equals, cluster, cluster, new SearchMeter(loop, cluster), search);
        });
        url = URI.create(
                "http://127.0.0.1:" + new HttpServer(loop, new Address("127.0.0.1", 0), limits, gateway).port());
        api = new HttpApi(List.of(url), TOKEN);
    }

    void change(Consumer<FakeCluster> change) {
        look(fake -> {
            change.accept(fake);
            return Done.DONE;
        });
    }

    /** Stops the node's loop until the result is completed. */
    CompletableFuture<Done> freeze() {
        CompletableFuture<Done> thaw = new CompletableFuture<>();
        loop.execute(thaw::join);
        return thaw;
    }

    <T> T look(Function<FakeCluster, T> question) {
        return loop.call(() -> question.apply(cluster));
    }

    Answer get(String path) {
        return send("GET", path, "");
    }

    /** Single quotes in the body stand for double ones. */
    Answer send(String method, String path, String body) {
        return start(method, path, body.replace('\'', '"').getBytes(UTF_8), "Authorization", "Bearer " + TOKEN)
                .join();
    }

    CompletableFuture<Answer> start(String method, String path, byte[] body, String... headers) {
        HttpRequest request = HttpRequest.newBuilder(URI.create(url + path))
                .method(method, HttpRequest.BodyPublishers.ofByteArray(body))
                .headers(headers)
                .build();
        return http.sendAsync(request, HttpResponse.BodyHandlers.ofString(UTF_8))
                .thenApply(response -> new Answer(response.statusCode(), response.body(), response));
    }

    @Override
    public void close() {
        api.close();
        http.shutdownNow();
        loop.close();
        assertThat(fatal).isEmpty();
    }
}
