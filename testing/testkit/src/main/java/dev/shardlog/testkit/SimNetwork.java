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
import java.util.function.BiConsumer;
import java.util.function.Consumer;

/** One process's end of the {@link Wires}. */
public final class SimNetwork implements Network {
    private final SimNode node;
    private Wires wires;
    private final Map<Class<?>, Handler<?, ?>> handlers = new HashMap<>();

    SimNetwork(SimNode node, Wires wires) {
        this.node = node;
        this.wires = wires;
    }

    void moveTo(Wires other) {
        wires.detach(node);
        other.attach(node);
        wires = other;
    }

    @Override
    public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
        CompletableFuture<R> result = new CompletableFuture<>();
        Loop.Timer timer = node.schedule(
                timeout, () -> result.completeExceptionally(Failure.unknown(to.host() + " did not answer in time")));
        Wires.Copy<Request<R>> sent = wires.copy(request, request.getClass(), node.name(), to.host());
        node.cpu().chargeMessage(sent.bytes());
        Wires.Message back = new Wires.Message(to.host(), node.name(), request, true);
        Consumer<Runnable> reply = arrive -> wires.send(
                back,
                receiver -> {
                    if (receiver.equals(node) && !result.isDone()) {
                        arrive.run();
                    }
                },
                () -> {});
        wires.send(
                new Wires.Message(node.name(), to.host(), request, false),
                server -> {
                    BiConsumer<R, Consumer<R>> answerWith = (answer, receive) -> {
                        Wires.Copy<R> copied =
                                wires.copy(answer, Wire.answerType(request.getClass()), node.name(), server.name());
                        server.cpu().chargeMessage(copied.bytes());
                        reply.accept(() -> {
                            node.cpu().chargeMessage(copied.bytes());
                            receive.accept(copied.value());
                        });
                    };
                    server.cpu().chargeMessage(sent.bytes());
                    server.when(
                            server.network().answer(sent.value(), part -> answerWith.accept(part, earlyParts)),
                            answer -> answerWith.accept(answer, copied -> {
                                timer.cancel();
                                result.complete(copied);
                            }),
                            failure -> {
                                server.cpu().chargeMessage(0);
                                // As over a socket, its label stays behind.
                                reply.accept(() -> result.completeExceptionally(failure.as("")));
                            });
                },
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
