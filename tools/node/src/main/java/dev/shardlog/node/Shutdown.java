package dev.shardlog.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.host.HttpServer;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** What a node does between SIGTERM and its end. */
final class Shutdown {
    /** Supervisors commonly kill after 10 s. */
    private static final Duration LIMIT = Duration.ofSeconds(8);

    /** Long enough for a connection that has just been accepted to send its request. */
    private static final Duration IDLE_POLL = Duration.ofMillis(100);

    private static final Logger LOG = LoggerFactory.getLogger(Shutdown.class);

    private record Listener(Loop loop, HttpServer server) {}

    private volatile Supplier<CompletableFuture<Boolean>> handOver = () -> completedFuture(true);
    private volatile @Nullable Listener listener;

    /** {@code work} runs on the loop, and gives whether all of the node's work has moved. */
    void handOverBy(Loop loop, Supplier<CompletableFuture<Boolean>> work) {
        handOver = () -> Done.now().thenComposeAsync(begun -> work.get(), loop);
    }

    void drain(Loop loop, HttpServer server) {
        listener = new Listener(loop, server);
    }

    /** Blocks. The node serves throughout the handover, and then answers the requests that it has taken. */
    void run() {
        LOG.info("the node is told to stop");
        Listener http = listener;
        if (http != null) {
            http.loop().execute(http.server()::endKeepAlive);
        }
        boolean orderly = handOver.get()
                .thenCompose(moved -> (http == null ? Done.now() : close(http)).thenApply(idle -> moved))
                .completeOnTimeout(false, LIMIT.toMillis(), TimeUnit.MILLISECONDS)
                .join();
        LOG.info(
                "the node stops, {}",
                orderly ? "and leaves no work behind" : "though not all of its work could be handed over");
    }

    private static CompletableFuture<Done> close(Listener http) {
        http.server().close();
        return Done.now().thenComposeAsync(closed -> idle(http), http.loop());
    }

    private static CompletableFuture<Done> idle(Listener http) {
        return http.loop().sleep(IDLE_POLL).thenCompose(woken -> http.server().isIdle() ? Done.now() : idle(http));
    }
}
