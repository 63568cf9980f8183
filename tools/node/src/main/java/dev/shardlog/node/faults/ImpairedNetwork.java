package dev.shardlog.node.faults;

import dev.shardlog.cluster.ChainCommand;
import dev.shardlog.cluster.MemberCommand;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;

/** Drops and holds up calls silently: the caller learns only from its timeout, and a held call lands even after that. */
record ImpairedNetwork(Loop loop, Network real, Supplier<Impairment> impairment) implements Network {
    @Override
    public <R> CompletableFuture<R> call(Address to, Request<R> request, Duration timeout, Consumer<R> earlyParts) {
        CompletableFuture<R> answer = new CompletableFuture<>();
        CompletableFuture<R> result = loop.within(timeout, "a call to " + to, answer);
        Runnable send = () -> {
            if (!impairment.get().unreachable().contains(to)) {
                BooleanSupplier heard =
                        () -> !result.isDone() && !impairment.get().unheard().contains(to);
                loop.when(
                        real.call(to, request, timeout, part -> ifHeard(heard, () -> earlyParts.accept(part))),
                        value -> ifHeard(heard, () -> answer.complete(value)),
                        failure -> ifHeard(heard, () -> answer.completeExceptionally(failure)));
            }
        };
        long holdMillis = impairment.get().holdMillis();
        if (holdMillis > 0 && endsASegment(request)) {
            loop.schedule(Duration.ofMillis(holdMillis), send);
        } else {
            send.run();
        }
        return result;
    }

    @Override
    public <Q extends Request<R>, R> void serveInParts(Class<Q> type, Handler<Q, R> handler) {
        real.serveInParts(type, handler);
    }

    private static void ifHeard(BooleanSupplier heard, Runnable delivery) {
        if (heard.getAsBoolean()) {
            delivery.run();
        }
    }

    /** Each backend keeps its messages to itself, and names its seal {@code <backend>.seal-...}. */
    private static boolean endsASegment(Request<?> request) {
        return request instanceof MetadataProtocol.CommitCommand commit
                ? commit.command() instanceof ChainCommand.Extend
                        || commit.command() instanceof ChainCommand.Announce
                        || commit.command() instanceof MemberCommand.Fence
                : Wire.nameOf(request.getClass()).contains(".seal-");
    }
}
