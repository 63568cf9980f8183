package dev.shardlog.writer.takeover;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.OrderCeiling;
import dev.shardlog.cluster.OrderRestart;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a writer the time that orders writes. If no node remembers it, it starts again from the {@link OrderCeiling}, which this also
 * keeps far ahead. That needs an {@link OrderCensus}. It lives on the loop.
 */
public final class OrderKeeper {
    private static final long NONE = Long.MIN_VALUE;

    private final Loop loop;
    private final Metadata metadata;
    private final OrderCensus census;
    private final Set<OrderCensus.Sealed> sealed = new LinkedHashSet<>();
    private boolean isLearned;
    private boolean isBusy;
    private boolean isRestarting;

    /** How often the census has been incomplete. Writers that all run complete it by the second time, and need no seals. */
    private int incomplete;

    /** The last start that it has asked about while it had no shard. */
    private long askedMicros;

    /** The latest start whose time it has said that it lacks, so that a restart may be under way which counts on that. */
    private long disownedMicros = NONE;

    public OrderKeeper(Loop loop, Network network, Metadata metadata, String self) {
        this.loop = loop;
        this.metadata = metadata;
        this.census = new OrderCensus(loop, network, metadata, self);
    }

    public void serve(Network network) {
        network.serve(OrderCensus.Ask.class, asked -> {
            boolean hasTime = isLearned || hasHeard();
            if (!hasTime) {
                disownedMicros = Math.max(disownedMicros, asked.startMicros());
            }
            return completedFuture(new OrderCensus.Answer(hasTime, metadata.heardOrderMicros(), List.copyOf(sealed)));
        });
    }

    /** Whether a shard may open. If not, it sets about learning the time. */
    boolean learn() {
        ClusterState state = metadata.state();
        if (!OrderCeiling.isKeptIn(state)) {
            isLearned = true;
        } else if (isLearned) {
            var _ = metadata.orderMicros(OrderCeiling.of(state).startMicros());
        } else if (!isRestarting) {
            isLearned = hasHeard() && OrderCeiling.of(state).startMicros() > disownedMicros;
            if (!isLearned && !isBusy) {
                run(
                        hasHeard()
                                ? forestallRestart(state)
                                : metadata.shareOrder().thenCompose(asked -> hasHeard() ? Done.now() : restart()));
            }
        }
        return isLearned;
    }

    /** Whether to seal a shard before the time is learned, since some writer is silent. */
    boolean wantsSeal(int shard, int epoch) {
        return incomplete > 1 && !sealed.contains(new OrderCensus.Sealed(shard, epoch));
    }

    void noteSeal(int shard, int epoch) {
        sealed.removeIf(earlier -> earlier.shard() == shard && earlier.epoch() < epoch);
        sealed.add(new OrderCensus.Sealed(shard, epoch));
    }

    /** For health, while no shard may open. */
    String awaited() {
        return incomplete > 1 && !isRestarting && !hasHeard()
                ? census.awaited(metadata.state())
                : "other nodes' clocks, to learn the cluster's time";
    }

    private boolean hasHeard() {
        return OrderCeiling.of(metadata.state()).isCurrent(metadata.heardOrderMicros());
    }

    /** Of this commit and a restart that counts on this writer's answer, only the first succeeds. */
    private CompletableFuture<?> forestallRestart(ClusterState state) {
        OrderCeiling ceiling = OrderCeiling.of(state);
        return metadata.commit(ceiling.replacing(state)).thenRun(() -> {
            if (disownedMicros == ceiling.startMicros()) {
                disownedMicros = NONE;
            }
        });
    }

    /** Another writer may have started it meanwhile, so that one must hear of this before anything is logged here. */
    private CompletableFuture<Done> restart() {
        ClusterState state = metadata.state();
        boolean takesCensus = state.format() >= OrderRestart.LEVEL;
        if (takesCensus && !census.isComplete(state, sealed)) {
            incomplete++;
            return Done.now();
        }
        isRestarting = true;
        OrderCeiling last = OrderCeiling.of(state);
        OrderCeiling next = last.restartedAt(metadata.nowMicros());
        disownedMicros = Math.max(disownedMicros, last.startMicros());
        return metadata.commit(
                        takesCensus ? new OrderRestart(OrderRestart.Basis.of(state), next) : next.replacing(state))
                .thenCompose(committed -> {
                    var _ = metadata.orderMicros(next.startMicros());
                    return metadata.shareOrder();
                });
    }

    /** Call once a tick. */
    public void watch() {
        ClusterState state = metadata.state();
        if (isBusy || !OrderCeiling.isKeptIn(state)) {
            return;
        }
        OrderCeiling ceiling = OrderCeiling.of(state);
        if (!isLearned && askedMicros != ceiling.startMicros() && !hasHeard()) {
            // Its first takeover then need not ask.
            askedMicros = ceiling.startMicros();
            loop.detach(metadata.shareOrder());
        } else if (isLearned) {
            long orderMicros = metadata.orderMicros(ceiling.startMicros());
            if (ceiling.isNear(orderMicros)) {
                run(metadata.commit(
                        ceiling.raisedAbove(orderMicros, metadata.nowMicros()).replacing(state)));
            }
        }
    }

    private void run(CompletableFuture<?> step) {
        isBusy = true;
        loop.after(step, () -> {
            isBusy = false;
            isRestarting = false;
        });
    }
}
