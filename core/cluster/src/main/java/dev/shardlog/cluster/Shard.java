package dev.shardlog.cluster;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import java.util.List;

/**
 * What the cluster knows of one shard.
 *
 * @param owner the writer that holds the chain's epoch; empty until one has joined
 * @param desired the backend that an operator last ordered
 * @param target the backend that the coordinator has cleared the owner to use
 * @param replicas the indexers that hold its documents
 */
public record Shard(int number, String owner, String desired, String target, Chain chain, List<String> replicas) {
    /** Whether the shard writes to this backend, and a takeover no longer needs the one before. */
    public boolean settledOn(String backend) {
        Segment open = chain.open();
        return open != null
                && open.backend().equals(backend)
                && open.checkpointed()
                && open.id().epoch() == chain.epoch();
    }

    Shard ownedBy(String writer) {
        return new Shard(number, writer, desired, target, chain.nextEpoch(), replicas);
    }

    Shard heading(String nowDesired, String nowTarget) {
        return new Shard(number, owner, nowDesired, nowTarget, chain, replicas);
    }

    Shard with(Chain changed) {
        return new Shard(number, owner, desired, target, changed, replicas);
    }
}
