package dev.shardlog.writer.intake;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ProducerNames;
import dev.shardlog.cluster.Stored;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.ProducerEpoch;
import org.jspecify.annotations.Nullable;

/** Keeps out the entries of every holder of a named producer but the latest that this writer knows. */
public final class ProducerFence {
    private final ProducerNames names = new ProducerNames();
    private ClusterState state = ClusterState.UNCREATED;

    public void follow(ClusterState latest) {
        state = latest;
    }

    /** Null for the present holder. One that this writer has not heard of yet has to wait. */
    public @Nullable Verdict admit(ProducerEpoch holder) {
        if (holder.epoch() > state.version()) {
            return Verdict.HELD;
        }
        Stored stored = names.find(state, holder.id());
        return stored != null && stored.version() == holder.epoch() ? null : Verdict.FENCED;
    }

    public boolean isDeleted(long id) {
        return id <= state.version() && names.find(state, id) == null;
    }
}
