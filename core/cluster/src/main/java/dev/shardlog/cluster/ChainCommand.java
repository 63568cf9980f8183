package dev.shardlog.cluster;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Hole;
import dev.shardlog.log.Link;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.util.List;
import java.util.Set;

/** A change to shards' chains of segments. */
public sealed interface ChainCommand extends Command {
    /** A writer links segments, and records which open segments have a durable checkpoint. */
    @WireName("Extend")
    record Extend(List<Link> links, List<SegmentId> checkpointed) implements ChainCommand {
        @Override
        public void applyTo(Draft draft) {
            links.forEach(
                    link -> draft.changeShard(link.next().id().shard(), shard -> LateLinks.link(draft, shard, link)));
            checkpointed.forEach(id -> draft.changeChain(id.shard(), chain -> chain.checkpointed(id)));
            // Each partition crosses a gap from its own snapshot, so those being built would differ from their parents.
            if (!draft.layout.next().isEmpty()
                    && links.stream()
                            .anyMatch(link -> hasNewGap(draft, link.next().id().shard()))) {
                CleanupHolds.adopt(draft, draft.layout.postponed().successor());
            }
        }

        private static boolean hasNewGap(Draft draft, int shard) {
            return !draft.before
                    .shard(shard)
                    .chain()
                    .gaps()
                    .containsAll(draft.shards().get(shard).chain().gaps());
        }
    }

    /** A new owner names the segments that it will link when its seals are answered, so as not to wait for both in turn. */
    @WireName("Announce")
    record Announce(List<Segment> segments) implements ChainCommand {
        @Override
        public void applyTo(Draft draft) {
            segments.stream()
                    .filter(segment -> LateLinks.isFit(draft, segment))
                    .forEach(segment -> draft.changeChain(segment.id().shard(), chain -> chain.announce(segment)));
        }
    }

    /** A writer records for how long its shards have been idle. */
    @Since(IdleTimes.OWNED_LEVEL)
    @WireName("RecordIdle")
    record RecordIdle(List<IdleTimes.OfShard> shards) implements ChainCommand {
        @Override
        public void applyTo(Draft draft) {
            shards.forEach(found -> IdleTimes.store(draft, found));
        }
    }

    /** An operator accepts the loss of writes inside segments. The shard is taken over again, which makes gaps of them. */
    @Since(Hole.LEVEL)
    @WireName("GiveUp")
    record GiveUp(int shard, List<Hole> holes) implements ChainCommand {
        @Override
        public void applyTo(Draft draft) {
            draft.changeShard(shard, before -> {
                Chain chain = before.chain();
                if (holes.stream().anyMatch(hole -> hole.epoch() != chain.epoch() + 1)) {
                    throw Failure.retryable("shard " + shard + " has changed its writer meanwhile");
                }
                Chain holed = chain.withHoles(holes);
                return holed.equals(chain) ? before : before.with(holed).ownedBy(before.owner());
            });
        }
    }

    /** A backend has other holders for an ended segment. None is given up in favour of one that has been lost since. */
    @WireName("Relocate")
    record Relocate(SegmentId segment, Placement from, Placement to) implements ChainCommand {
        @Override
        public void applyTo(Draft draft) {
            if (!to.holders().containsAll(from.holders())
                    && !draft.replaysOldLog()
                    && to.holders().stream()
                            .map(holder -> draft.before.members().get(holder.name()))
                            .anyMatch(member -> member != null && member.liveness() == Liveness.LOST)) {
                throw Failure.conflict("a holder that was to stay has been lost");
            }
            draft.changeChain(segment.shard(), chain -> chain.relocate(segment, from, to));
        }
    }

    /**
     * Drops the segments before each one listed, as far as every consumer registered by now has passed them. A shard
     * with a damaged snapshot, or with no replica that is up, keeps them all.
     *
     * @param retentionMillis the retention by which they have expired
     */
    @WireName("Trim")
    record Trim(List<SegmentId> keep, long retentionMillis) implements ChainCommand {
        @Override
        public void applyTo(Draft draft) {
            if (draft.settings.retentionMillis() > retentionMillis && !draft.replaysOldLog()) {
                throw Failure.conflict("the retention has been raised");
            }
            Set<Integer> uncovered = draft.replaysOldLog() ? Set.of() : SnapshotPointers.uncovered(draft.before);
            Bases bases = Bases.of(draft.before);
            for (SegmentId id : keep) {
                long needed = Math.min(
                        draft.before.needed(id.shard()),
                        draft.replaysOldLog() ? Long.MAX_VALUE : bases.needed(id.shard()));
                if (!uncovered.contains(id.shard())) {
                    draft.changeChain(id.shard(), chain -> chain.trim(id, needed));
                    if (!draft.replaysOldLog()) {
                        EpochStarts.keepTrimmed(draft, id.shard());
                    }
                }
            }
        }
    }
}
