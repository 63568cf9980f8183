package dev.shardlog.cluster;

import static java.util.stream.Collectors.toMap;

import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import java.util.Map;
import java.util.NavigableMap;
import org.jspecify.annotations.Nullable;

/** Finds named producers by their ids. It reads a state only when it is asked, so a cluster without them pays nothing. Any thread may call. */
public final class ProducerNames {
    private record Index(NavigableMap<String, Stored> readFrom, Map<Long, Stored> byId) {}

    private volatile Index index = new Index(ClusterState.UNCREATED.values(), Map.of());

    /** Its version is the present epoch. */
    @SuppressWarnings("ReferenceEquality") // States share what has not changed.
    public @Nullable Stored find(ClusterState state, long id) {
        Index known = index;
        if (known.readFrom() != state.values()) {
            known = new Index(
                    state.values(),
                    state.values(ProducerName.PREFIX).values().stream()
                            .collect(toMap(
                                    stored -> ProducerName.holderOf(stored).id(), stored -> stored)));
            index = known;
        }
        return known.byId().get(id);
    }

    /**
     * Throws a failure unless a token may write as this holder, whose numbers anyone can guess. Another token's earlier epoch is
     * refused too, since a writer that is behind would still take it.
     */
    public void checkHolder(ClusterState state, Principal caller, ProducerEpoch holder) {
        if (caller.isLimited()) {
            throw new Failure(Failure.Kind.FORBIDDEN, caller.limit() + ", so it cannot use named producers");
        }
        if (caller.may(Principal.Right.OPERATE)) {
            return;
        }
        if (holder.epoch() > state.version()) {
            throw Failure.retryable("this node's metadata is older than the producer");
        }
        Stored stored = find(state, holder.id());
        if (stored != null) {
            ProducerName.of(stored).checkOwner(caller);
        }
    }
}
