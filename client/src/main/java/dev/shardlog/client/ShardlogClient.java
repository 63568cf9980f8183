package dev.shardlog.client;

import dev.shardlog.client.api.HttpApi;
import dev.shardlog.host.Credentials;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.SocketNetwork;
import dev.shardlog.host.Tls;
import dev.shardlog.host.Trust;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.Routes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Network;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A connection to a cluster, with one thread of its own. Writes go straight to each shard's writer through a
 * {@link Producer}, and everything else through {@link #http}.
 *
 * {@snippet :
 * try (ShardlogClient client = ShardlogClient.connect(List.of(URI.create("http://127.0.0.1:9200")), token)) {
 *     Producer producer = client.newProducer(ProducerOptions.DEFAULT);
 *     producer.append(List.of(Write.upsert("products", "sku-1", "{\"title\": \"Steel kettle\"}"))).join();
 * }
 * }
 */
public final class ShardlogClient implements AutoCloseable {
    private static final Logger LOG = LoggerFactory.getLogger(ShardlogClient.class);
    private static final Duration SPARES_PERIOD = Duration.ofSeconds(2);

    private final HttpApi http;
    private final EventLoop loop;
    private final Router router;
    private final OpenCalls calls = new OpenCalls();

    private ShardlogClient(HttpApi http, Routes routes, Credentials credentials) {
        this.http = http;
        this.loop = new EventLoop("shardlog-client", this::stopped);
        Network network = new SocketNetwork(loop, credentials);
        this.router = new Router(loop, network, routes);
        loop.execute(() -> RouteWatcher.start(
                loop, network, router, () -> http.routes().whenCompleteAsync((found, error) -> {}, loop)));
        http.fallBackOn(routes.urls());
        loop.execute(() ->
                loop.every(SPARES_PERIOD, () -> http.fallBackOn(router.routes().urls())));
    }

    /** For plain {@code http} URLs, or for certificates that the JDK trusts. */
    public static ShardlogClient connect(List<URI> urls, String token) {
        return connect(urls, token, Trust.SYSTEM);
    }

    /** Blocks until one of the nodes has answered, or throws a {@link Failure} that says why none did. */
    public static ShardlogClient connect(List<URI> urls, String token, Trust trust) {
        return connect(urls, token, trust, "");
    }

    /** For a program in this zone, as the nodes' configurations name it. Its writes to other zones are compressed, if the cluster's setting says so. An empty name is no zone. */
    public static ShardlogClient connect(List<URI> urls, String token, Trust trust, String zone) {
        HttpApi http = new HttpApi(urls, token, trust);
        Tls tls = "https".equals(urls.getFirst().getScheme()) ? Tls.client(trust) : Tls.OFF;
        try {
            return new ShardlogClient(
                    http,
                    HttpApi.await(http.routes()),
                    Credentials.client(token).in(zone).over(tls));
        } catch (Failure unreachable) {
            http.close();
            throw unreachable;
        }
    }

    /** Producers are cheap, and those of one client share its messages. */
    public Producer newProducer(ProducerOptions options) {
        return new Producer(loop, router, options, calls);
    }

    /** Takes over a name, or registers it, and fences its earlier holder. It tries for as long as the options' patience. */
    public CompletableFuture<NamedProducer> takeProducer(String name, ProducerOptions options) {
        CompletableFuture<NamedProducer> result = new CompletableFuture<>();
        calls.add(result);
        long startNs = loop.nowNs();
        loop.execute(() -> loop.when(
                loop.retry(
                        options.maxBackoff(),
                        () -> !loop.hasElapsed(startNs, options.patience()),
                        () -> http.takeProducer(name).whenCompleteAsync((taken, error) -> {}, loop)),
                taken -> calls.complete(
                        result,
                        new NamedProducer(
                                loop,
                                router,
                                options,
                                ProducerEpoch.parse(taken.producer()),
                                new ProducerProgress(taken.sequence(), taken.pending()),
                                calls)),
                failure -> calls.fail(result, failure)));
        return result;
    }

    public HttpApi http() {
        return http;
    }

    public int shards() {
        return router.routes().shards();
    }

    /** Fails every write that is not acknowledged yet. */
    @Override
    public void close() {
        loop.close();
        calls.end(Failure.unknown("the client was closed"));
        http.close();
    }

    private void stopped(Throwable cause) {
        LOG.error("the client has stopped", cause);
        calls.end(Failure.unknown("the client has stopped: " + cause));
    }
}
