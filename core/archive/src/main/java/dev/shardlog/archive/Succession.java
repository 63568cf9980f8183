package dev.shardlog.archive;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Loop;
import java.time.Duration;

/**
 * Watches the archive's progress, and says when this node should take over. Services come before indexers, whose processors
 * are busier. A wrong guess costs only an image.
 */
final class Succession {
    private static final Duration PATIENCE = Duration.ofSeconds(2);
    private static final Duration INDEXERS_DELAY = Duration.ofMillis(500);
    private static final int MOST_DOUBLINGS = 4;

    private final Loop loop;

    /** The oldest version that is known not to be archived, or 0, and when it was seen. */
    private long awaited;

    private long awaitedSinceNs;
    private long claimed;
    private long movedNs;

    Succession(Loop loop) {
        this.loop = loop;
    }

    void observe(ClusterState state, ArchiveState archived) {
        if (archived.covers(awaited)) {
            awaited = archived.covers(state.version()) ? 0 : state.version();
            awaitedSinceNs = loop.awakeNs();
            movedNs = awaitedSinceNs;
        }
        if (claimed != archived.claim().number()) {
            claimed = archived.claim().number();
            movedNs = loop.awakeNs();
        }
    }

    /** For how long a change has waited to be archived. */
    Duration lag() {
        return awaited == 0 ? Duration.ZERO : Duration.ofNanos(loop.awakeNs() - awaitedSinceNs);
    }

    boolean isTurnOf(Member self, ClusterState state, ArchiveState.Claim claim) {
        Member holder = state.members().get(claim.node());
        Duration delay = self.role() == Role.INDEXER ? INDEXERS_DELAY : Duration.ZERO;
        boolean yields = holder == null
                || !holder.up()
                || holder.name().equals(self.name())
                || (holder.role() == Role.INDEXER && self.role() != Role.INDEXER);
        // An image may take longer than the patience, and nodes must not take the archive from each other for ever.
        int doublings = Math.clamp(claim.unfinished() - 1L, 0, MOST_DOUBLINGS);
        return loop.hasBeenAwake(movedNs, yields ? delay : delay.plus(PATIENCE.multipliedBy(1L << doublings)));
    }
}
