package dev.shardlog.cluster;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;

/**
 * Starts the time that orders writes again. Its sender has found that no writer can still log by the earlier one, which holds only
 * while the {@link OrderCeiling} and every shard's owner are as it saw them.
 */
@Since(OrderRestart.LEVEL)
@WireName("OrderRestart")
public record OrderRestart(Basis basis, OrderCeiling next) implements Command {
    public static final int LEVEL = 6;

    /** @param epochs the sum of all shards', which rises whenever one changes its owner */
    public record Basis(long ceilingVersion, long epochs) {
        public static Basis of(ClusterState state) {
            return new Basis(
                    state.versionOf(ValueKey.ORDER_CEILING.text()),
                    state.shards().stream()
                            .mapToLong(shard -> shard.chain().epoch())
                            .sum());
        }
    }

    @Override
    public void applyTo(Draft draft) {
        if (!basis.equals(Basis.of(draft.before))) {
            throw Failure.conflict("a writer may have begun to log meanwhile");
        }
        next.replacing(draft.before).applyTo(draft);
    }
}
