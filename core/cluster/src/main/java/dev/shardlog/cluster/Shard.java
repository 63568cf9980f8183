package dev.shardlog.cluster;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import java.util.List;

/**
 * What the cluster knows of one shard.
 *
 * @param owner the writer that holds the chain's epoch; empty until one has joined
 * @param desired the backend that an operator last ordered
 * @param order the version of that order; 0 if there has been none
 * @param target the backend that the coordinator has cleared the owner to use
 */
public record Shard(int number, String owner, String desired, long order, String target, Chain chain) {
    /** Whether its present owner has finished taking it over. */
    public boolean isOpen() {
        Segment open = chain.open();
        return open != null && open.id().epoch() == chain.epoch();
    }

    /** Whether the shard writes to this backend, and a takeover no longer needs the one before. */
    public boolean settledOn(String backend) {
        Segment open = chain.open();
        return open != null && open.backend().equals(backend) && open.checkpointed() && isOpen();
    }

    /** The backend of the newest durable checkpoint: the one that a takeover would need. */
    public String backend() {
        List<Segment> segments = chain.segments();
        for (Segment segment : segments.reversed()) {
            if (segment.checkpointed()) {
                return segment.backend();
            }
        }
        return segments.isEmpty() ? target : segments.getFirst().backend();
    }

    /** Whether it is where it was ordered. Unlike {@link #settledOn}, this stays true while it rolls or changes owner. */
    public boolean hasArrived() {
        Segment open = chain.open();
        return target.equals(desired)
                && backend().equals(desired)
                && (open == null || open.backend().equals(desired));
    }

    Shard ownedBy(String writer) {
        return new Shard(number, writer, desired, order, target, chain.nextEpoch());
    }

    Shard ordered(String backend, long version) {
        return new Shard(number, owner, backend, version, target, chain);
    }

    Shard cleared() {
        return new Shard(number, owner, desired, order, desired, chain);
    }

    Shard with(Chain changed) {
        return new Shard(number, owner, desired, order, target, changed);
    }
}
