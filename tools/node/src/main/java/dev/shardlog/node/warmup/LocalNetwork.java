package dev.shardlog.node.warmup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import java.lang.reflect.Type;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/** Joins nodes that share one loop. Every message is encoded and decoded, as between real ones. */
final class LocalNetwork implements Network {
    private record Service(Address address, Class<?> request) {}

    private final Loop loop;
    private final Address own;
    private final Map<Service, Handler<?, ?>> services;

    LocalNetwork(Loop loop, Address own) {
        this(loop, own, new HashMap<>());
    }

    private LocalNetwork(Loop loop, Address own, Map<Service, Handler<?, ?>> services) {
        this.loop = loop;
        this.own = own;
        this.services = services;
    }

    /** The same network, as another node has it. */
    LocalNetwork at(Address address) {
        return new LocalNetwork(loop, address, services);
    }

    @Override
    @SuppressWarnings("unchecked") // A handler is filed under its type of request.
    public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
        Type answerType = Wire.answerType(request.getClass());
        CompletableFuture<R> answer = completedFuture(request)
                .thenComposeAsync(
                        sent -> {
                            var handler = (Handler<Request<R>, R>) services.get(new Service(to, sent.getClass()));
                            if (handler == null) {
                                throw Failure.retryable(to + " does not serve " + sent.getClass());
                            }
                            return handler.answer(
                                    carry(sent, sent.getClass()),
                                    part -> loop.execute(() -> earlyParts.accept(carry(part, answerType))));
                        },
                        loop)
                .thenApplyAsync(whole -> carry(whole, answerType), loop);
        return loop.within(timeout, "a call", answer);
    }

    @Override
    public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {
        Wire.prepare(type);
        services.put(new Service(own, type), handler);
    }

    @SuppressWarnings("unchecked") // It is decoded as what it was.
    private static <T> T carry(T message, Type type) {
        byte[] bytes = Wire.encode(message);
        return (T) Wire.decode(bytes, 0, bytes.length, type);
    }
}
