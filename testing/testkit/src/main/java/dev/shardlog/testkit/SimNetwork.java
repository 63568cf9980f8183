package dev.shardlog.testkit;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;
import java.util.function.UnaryOperator;

/** One process's end of the {@link Wires}. */
public final class SimNetwork implements Network {
    private final SimNode node;
    private final Wires wires;
    private final Map<Class<?>, Handler<?, ?>> handlers = new HashMap<>();

    SimNetwork(SimNode node, Wires wires) {
        this.node = node;
        this.wires = wires;
    }

    @Override
    @SuppressWarnings("unchecked")
    public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
        CompletableFuture<R> result = new CompletableFuture<>();
        Loop.Timer timer = node.schedule(
                timeout, () -> result.completeExceptionally(Failure.unknown(to.host() + " did not answer in time")));
        Request<R> sent = (Request<R>) wires.copy(request, request.getClass());
        Wires.Message back = new Wires.Message(to.host(), node.name(), request, true);
        Consumer<Runnable> reply = arrive -> wires.send(
                back,
                receiver -> {
                    if (receiver.equals(node) && !result.isDone()) {
                        arrive.run();
                    }
                },
                () -> {});
        UnaryOperator<R> copy = answer -> (R) wires.copy(answer, Wire.answerType(request.getClass()));
        wires.send(
                new Wires.Message(node.name(), to.host(), request, false),
                server -> server.when(
                        server.network().answer(sent, part -> {
                            R copied = copy.apply(part);
                            reply.accept(() -> earlyParts.accept(copied));
                        }),
                        answer -> {
                            R copied = copy.apply(answer);
                            reply.accept(() -> {
                                timer.cancel();
                                result.complete(copied);
                            });
                        },
                        failure -> reply.accept(() -> result.completeExceptionally(failure))),
                () -> reply.accept(
                        () -> result.completeExceptionally(Failure.unknown(to.host() + " refused the connection"))));
        return result;
    }

    @Override
    public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {
        handlers.put(type, handler);
    }

    @SuppressWarnings("unchecked")
    private <R> CompletableFuture<R> answer(Request<R> request, Consumer<R> earlyParts) {
        Handler<Request<R>, R> handler = (Handler<Request<R>, R>) handlers.get(request.getClass());
        if (handler == null) {
            return failedFuture(Failure.retryable(node.name() + " does not serve that yet"));
        }
        try {
            return handler.answer(request, earlyParts);
        } catch (Failure refusal) {
            return failedFuture(refusal);
        }
    }
}
