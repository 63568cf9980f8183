package dev.shardlog.simulator;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Gap;
import dev.shardlog.log.Segment;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells the {@link History} of gaps, and checks that each was accepted, and takes nothing that was on objects. A rebuild may also leave
 * one among the remains of a cleanup, so a gap below an earlier head takes nothing.
 */
final class GapWatch implements Consumer<ClusterState> {
    private final History history;
    private final Map<Integer, Long> highestHeads = new HashMap<>();
    private @Nullable ClusterState beforeLoss;

    GapWatch(History history) {
        this.history = history;
    }

    /** An operator accepts the loss of what this state has on brokers, and of all that came after it. */
    void allow(ClusterState last) {
        beforeLoss = last;
    }

    @Override
    public void accept(ClusterState state) {
        for (Shard shard : state.shards()) {
            for (Gap gap : shard.chain().gaps()) {
                if (history.skip(shard.number(), gap) && gap.to() > highestHeads.getOrDefault(shard.number(), 0L)) {
                    History.check(beforeLoss != null, "a gap was accepted", shard.number(), gap.from());
                    requireNonNull(beforeLoss)
                            .shard(shard.number())
                            .chain()
                            .segments()
                            .forEach(segment -> check(segment, gap));
                }
            }
            highestHeads.merge(shard.number(), shard.chain().head(), Math::max);
        }
    }

    private void check(Segment segment, Gap gap) {
        long end = segment.endPosition().orElseGet(() -> history.readUntil(segment));
        History.check(
                !segment.backend().equals(SimCluster.OBJECTS)
                        || Math.max(segment.start(), gap.from()) >= Math.min(end, gap.to()),
                "no write on objects is lost, as of " + segment,
                segment.id().shard(),
                gap.from());
    }
}
