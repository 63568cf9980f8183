package dev.shardlog.writer.takeover;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.OrderCeiling;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.util.concurrent.CompletableFuture;

/**
 * Gives a writer the time that orders writes. If no node remembers it, it starts again from the {@link OrderCeiling}, which this also
 * keeps far ahead. It lives on the loop.
 */
public final class OrderKeeper {
    private final Loop loop;
    private final Metadata metadata;
    private boolean isLearned;
    private boolean isBusy;
    private boolean isRestarting;

    /** The last start that it has asked about while it had no shard. */
    private long askedMicros;

    public OrderKeeper(Loop loop, Metadata metadata) {
        this.loop = loop;
        this.metadata = metadata;
    }

    /** Whether a shard may open. If not, it sets about learning the time. */
    boolean learn() {
        if (!isLearned && !isRestarting) {
            isLearned = !OrderCeiling.isKeptIn(metadata.state()) || hasHeard();
            if (!isLearned && !isBusy) {
                run(metadata.shareOrder().thenCompose(asked -> hasHeard() ? Done.now() : restart()));
            }
        }
        return isLearned;
    }

    private boolean hasHeard() {
        return OrderCeiling.of(metadata.state()).isCurrent(metadata.heardOrderMicros());
    }

    /** Another writer may have started it meanwhile, so that one must hear of this before anything is logged here. */
    private CompletableFuture<Done> restart() {
        isRestarting = true;
        ClusterState state = metadata.state();
        OrderCeiling next = OrderCeiling.of(state).restartedAt(metadata.nowMicros());
        return metadata.commit(next.replacing(state)).thenCompose(committed -> {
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
