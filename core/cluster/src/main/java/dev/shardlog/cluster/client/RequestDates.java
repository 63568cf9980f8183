package dev.shardlog.cluster.client;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ServingNodes;
import dev.shardlog.cluster.feed.MetadataProtocol.AskDating;
import dev.shardlog.cluster.feed.MetadataProtocol.Dating;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/**
 * Lets the answer to an order wait until the other gateways know of it. Otherwise they could not tell the caller's next order from a
 * late copy of an earlier one. A gateway that is not waited for refuses such an order, so no timer here carries safety.
 */
final class RequestDates {
    private static final Duration PATIENCE = Duration.ofSeconds(1);
    private static final Duration FIRST_PAUSE = Duration.ofMillis(1);
    private static final Duration LONGEST_PAUSE = Duration.ofMillis(32);

    private final Loop loop;
    private final Network network;

    /** All loops of a process share it. One with no gateway holds nothing up. */
    private final AtomicReference<LongSupplier> own;

    RequestDates(Loop loop, Network network, @Nullable RequestDates sibling) {
        this.loop = loop;
        this.network = network;
        this.own = sibling == null ? new AtomicReference<>(() -> Long.MAX_VALUE) : sibling.own;
    }

    /** A node that is cut off from the metadata can take no order, so it holds none up. */
    void serve(BooleanSupplier isCutOff) {
        network.serve(
                AskDating.class,
                asked -> completedFuture(new Dating(
                        isCutOff.getAsBoolean()
                                ? Long.MAX_VALUE
                                : requireNonNull(own.get()).getAsLong())));
    }

    void takeFrom(LongSupplier version) {
        own.set(version);
    }

    CompletableFuture<Done> spread(ClusterState state, long version) {
        long startNs = loop.nowNs();
        return Futures.all(state.members().values().stream()
                        .filter(node -> ServingNodes.serves(node.role()) && node.up())
                        .map(node -> await(node.address(), version, startNs, FIRST_PAUSE))
                        .toList())
                .thenApply(all -> Done.DONE);
    }

    private CompletableFuture<Done> await(Address node, long version, long startNs, Duration pause) {
        Duration left = PATIENCE.minusNanos(loop.nowNs() - startNs);
        Duration next = pause.compareTo(LONGEST_PAUSE) < 0 ? pause.multipliedBy(2) : pause;
        return !left.isPositive()
                ? Done.now()
                : network.call(node, new AskDating(), left)
                        .handle((dating, error) -> error != null || dating.version() >= version)
                        .thenCompose(over -> over
                                ? Done.now()
                                : loop.sleep(pause).thenCompose(slept -> await(node, version, startNs, next)));
    }
}
