package dev.shardlog.cluster;

import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Wire;

/**
 * A writer chooses a segment's place on a state that may be old by the time its link arrives. These rules check the place again.
 * A refusal is recorded, so that it holds for every copy of the link, and the writer can withdraw its cut.
 */
public final class LateLinks {
    private LateLinks() {}

    /** Whether a link that has not committed by this state never will. */
    public static boolean isRefused(ClusterState state, Link link) {
        SegmentId id = link.next().id();
        Stored latest = state.values().get(key(id));
        return latest != null && id.compareTo(Wire.decode(latest.bytes(), SegmentId.class)) <= 0;
    }

    /** An excluded backend may have been drained and turned off, so only a shard that is on it or ordered to it may use it. */
    private static boolean mayUse(ClusterState state, Shard shard, String backend) {
        BackendSpec spec = state.backends().get(backend);
        return spec == null
                || !spec.excluded()
                || shard.desired().equals(backend)
                || shard.target().equals(backend)
                || shard.chain().unended().stream()
                        .anyMatch(segment -> segment.backend().equals(backend));
    }

    /** Whether the place of a segment that is to be announced or linked is still fit to hold writes. */
    static boolean isFit(Draft draft, Segment segment) {
        ClusterState state = draft.before;
        return draft.replaysOldLog()
                || (mayUse(state, state.shard(segment.id().shard()), segment.backend())
                        && !Roster.wroteToFormerBroker(draft, segment.placement())
                        && segment.placement().holders().stream()
                                .noneMatch(holder -> holder.incarnation() != 0 && state.hasLeft(holder.name())));
    }

    static Shard link(Draft draft, Shard shard, Link link) {
        Shard linked = shard.with(shard.chain().link(link));
        if (linked.equals(shard) || isRefused(draft.before, link)) {
            return shard;
        }
        SegmentId id = link.next().id();
        // A roll keeps the open segment's place, so the chain has named those runs of its servers all along.
        if (link.roll() || isFit(draft, link.next())) {
            if (draft.before.values().containsKey(key(id))) {
                draft.values().remove(key(id));
            }
            return linked;
        }
        if (!shard.isOpen()) {
            // From a first link the writer has no segment to go back to, so it takes the shard over again.
            return shard.ownedBy(shard.owner());
        }
        draft.values().put(key(id), new Stored(draft.version(), Wire.encode(id)));
        return shard;
    }

    private static String key(SegmentId id) {
        return ValueKey.REFUSED_LINKS.text() + id.shard();
    }
}
