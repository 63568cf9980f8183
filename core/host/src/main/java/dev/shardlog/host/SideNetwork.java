package dev.shardlog.host;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** The network of a side loop. Its handlers run on that loop, whichever of the two a request has come to. */
record SideNetwork(Network main, Loop mainLoop, Network side, Loop sideLoop) implements Network {
    @Override
    public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
        return side.call(to, request, timeout, earlyParts);
    }

    @Override
    public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {
        side.serveInParts(type, handler);
        main.serveInParts(
                type,
                (request, earlyParts) -> completedFuture(request)
                        .thenComposeAsync(
                                passed ->
                                        handler.answer(passed, part -> mainLoop.execute(() -> earlyParts.accept(part))),
                                sideLoop)
                        .whenCompleteAsync((answer, error) -> {}, mainLoop));
    }
}
