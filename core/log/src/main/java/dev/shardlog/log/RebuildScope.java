package dev.shardlog.log;

import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;

/**
 * What the rebuild of a chain needs to know of the cluster.
 *
 * @param backends all that the shard may have written to
 * @param isCovered whether their surveys see what was stored in a place. The lost history may have added backends and brokers
 * @param indexed the position from which new replicas read the shard; {@link Long#MAX_VALUE} if it has no indexers
 * @param consumed the least position of its other consumers; {@link Long#MAX_VALUE} if it has none
 * @param witnessed the latest epoch that a witness knows to have written
 * @param allowsHoles whether an operator accepts the loss of what the bucket lacks inside segments
 */
public record RebuildScope(
        int shard,
        List<String> backends,
        Predicate<Destination> isCovered,
        Duration retention,
        long indexed,
        long consumed,
        EpochStart witnessed,
        boolean allowsHoles) {}
