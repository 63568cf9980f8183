package dev.shardlog.cluster;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Destination;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;

/** A step in moving a backend's history to another. */
public sealed interface CopyCommand extends Command {
    /** An operator orders a backend's history moved to another, and keeps shards from falling back to it. */
    @WireName("StartDrain")
    record StartDrain(String backend, String to, long bytesPerSecond) implements CopyCommand {
        @Override
        public void applyTo(Draft draft) {
            BackendSpec spec = draft.before.backend(backend);
            if (backend.equals(to) || draft.before.backend(to).drain() != null || bytesPerSecond <= 0) {
                throw Failure.invalid("a drain needs a positive rate, and another backend that is not draining");
            }
            if (draft.before.isDesired(backend)) {
                throw Failure.conflict("shards are still ordered to be on '" + backend + "'; switch them first");
            }
            if (!draft.replaysOldLog()) {
                requireNothingComing(draft.before);
                if (Roster.isDismantled(draft.before, draft.before.backend(to))) {
                    throw Failure.conflict("backend '" + to + "' has too few servers left; add some first");
                }
            }
            draft.note(0, "ordered " + backend + " drained to " + to);
            draft.backends().put(backend, spec.with(true, new BackendSpec.Drain(to, bytesPerSecond, draft.version())));
        }

        /** A backend that a drain has emptied is turned off, so nothing may fill it again without a new order. */
        private void requireNothingComing(ClusterState state) {
            List<String> sources = state.drainingInto(backend);
            if (!sources.isEmpty()) {
                throw Failure.conflict(String.join(", ", sources) + " is being drained into '" + backend
                        + "'; wait for that drain, or cancel it first");
            }
            for (Plan plan : state.plans()) {
                if (plan.isActive()
                        && plan.pacing().isGuarded()
                        && plan.shards(state).stream()
                                .anyMatch(shard -> backend.equals(plan.origins().get(shard.number())))) {
                    throw Failure.conflict("the guard of order " + plan.order() + " may still roll shards back to '"
                            + backend + "'; let that switch finish first");
                }
            }
        }
    }

    /** Ends one drain, finished or not. */
    @WireName("EndDrain")
    record EndDrain(String backend, BackendSpec.Drain drain) implements CopyCommand {
        @Override
        public void applyTo(Draft draft) {
            BackendSpec spec = draft.before.backend(backend);
            if (drain.equals(spec.drain())) {
                draft.backends().put(backend, spec.with(spec.excluded(), null));
                draft.shards().replaceAll(shard -> shard.with(shard.chain().nextCopy()));
            }
        }
    }

    /** Grants a copy's id to the first that asks for it. */
    @WireName("BeginCopy")
    record BeginCopy(SegmentId copy) implements CopyCommand {
        @Override
        public void applyTo(Draft draft) {
            if (copy.number() != draft.before.shard(copy.shard()).chain().copies() + 1) {
                throw Failure.conflict("another copy has begun");
            }
            draft.changeChain(copy.shard(), Chain::nextCopy);
        }
    }

    /**
     * A durable copy replaces its original, unless a later copy has begun, or the drain has ended or turned elsewhere.
     *
     * @param spared whether the bucket has the copy too. It loses the original, so brokers alone would have old writes otherwise
     */
    @WireName("AdoptCopy")
    record AdoptCopy(SegmentId segment, SegmentId copy, Destination at, boolean spared) implements CopyCommand {
        public AdoptCopy(SegmentId segment, SegmentId copy, Destination at) {
            this(segment, copy, at, false);
        }

        @Override
        public void applyTo(Draft draft) {
            if (Roster.wroteToFormerBroker(draft, at.placement())) {
                throw Failure.conflict("a broker has left since the copy was begun, or has restarted");
            }
            Segment original = draft.before.shard(segment.shard()).chain().find(segment);
            if (original != null
                    && !draft.replaysOldLog()
                    && !draft.before.isDrained(original.backend(), at.backend())) {
                throw Failure.conflict("'" + original.backend() + "' is no longer drained to '" + at.backend() + "'");
            }
            if (!spared && !draft.replaysOldLog() && LogArchive.covers(draft.before, at.backend())) {
                throw Failure.conflict("the archive was turned on, and lacks the copy");
            }
            draft.changeChain(segment.shard(), chain -> chain.adopt(segment, copy, at));
        }
    }

    /**
     * A segment's spare packs replace it on brokers, if it is still due to leave them.
     *
     * @param asOf a version from before the packs were proved. The cluster may have another bucket since
     */
    @WireName("AdoptSpare")
    record AdoptSpare(SegmentId stored, long asOf) implements CopyCommand {
        @Override
        public void applyTo(Draft draft) {
            if (!LogArchive.hasSameBucketSince(draft.before, asOf)) {
                throw Failure.conflict("the bucket's label has changed");
            }
            if (LogArchive.aged(draft.before, stored.shard()).stream()
                    .map(Segment::storedAs)
                    .noneMatch(stored::equals)) {
                throw Failure.conflict("segment " + stored + " is not due to leave the brokers");
            }
            draft.changeChain(stored.shard(), chain -> chain.archive(stored, LogArchive.BACKEND));
        }
    }
}
