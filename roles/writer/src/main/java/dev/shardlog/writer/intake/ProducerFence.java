package dev.shardlog.writer.intake;

import static java.util.stream.Collectors.toMap;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ProducerName;
import dev.shardlog.cluster.Stored;
import dev.shardlog.protocol.Append.Verdict;
import dev.shardlog.protocol.ProducerEpoch;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Keeps out the entries of every holder of a named producer but the latest that this writer knows. It reads the registry only when
 * it is asked, so a cluster without such producers pays nothing.
 */
public final class ProducerFence {
    private ClusterState state = ClusterState.UNCREATED;

    /** The values that {@link #epochs} was read from. */
    private NavigableMap<String, Stored> read = ClusterState.UNCREATED.values();

    private Map<Long, Long> epochs = Map.of();

    public void follow(ClusterState latest) {
        state = latest;
    }

    /** Null for the present holder. One that this writer has not heard of yet has to wait. */
    public @Nullable Verdict admit(ProducerEpoch holder) {
        if (holder.epoch() > state.version()) {
            return Verdict.HELD;
        }
        return Objects.equals(epochs().get(holder.id()), holder.epoch()) ? null : Verdict.FENCED;
    }

    public boolean isDeleted(long id) {
        return id <= state.version() && !epochs().containsKey(id);
    }

    @SuppressWarnings("ReferenceEquality") // States share what has not changed.
    private Map<Long, Long> epochs() {
        if (read != state.values()) {
            read = state.values();
            epochs = state.values(ProducerName.PREFIX).values().stream()
                    .map(ProducerName::holderOf)
                    .collect(toMap(ProducerEpoch::id, ProducerEpoch::epoch));
        }
        return epochs;
    }
}
