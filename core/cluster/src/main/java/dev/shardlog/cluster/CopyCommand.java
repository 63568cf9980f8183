package dev.shardlog.cluster;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Destination;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;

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
            draft.note(0, "ordered " + backend + " drained to " + to);
            draft.backends().put(backend, spec.with(true, new BackendSpec.Drain(to, bytesPerSecond, draft.version())));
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

    /** A durable copy replaces its original, unless a later copy has begun. */
    @WireName("AdoptCopy")
    record AdoptCopy(SegmentId segment, SegmentId copy, Destination at) implements CopyCommand {
        @Override
        public void applyTo(Draft draft) {
            if (Roster.wroteToFormerBroker(draft, at.placement())) {
                throw Failure.conflict("a broker has left since the copy was begun, or has restarted");
            }
            draft.changeChain(segment.shard(), chain -> chain.adopt(segment, copy, at));
        }
    }
}
