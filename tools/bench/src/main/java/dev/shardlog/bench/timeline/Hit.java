package dev.shardlog.bench.timeline;

import java.util.Set;

/**
 * A fault, as it went.
 *
 * @param what what it did, and to which nodes
 * @param recoverS from its end until every shard had taken a write
 * @param shards those whose writer it hit
 */
public record Hit(String id, String what, double fromS, double toS, double recoverS, Set<Integer> shards) {
    public boolean overlaps(double periodFromS, double periodToS) {
        return fromS < periodToS && toS + recoverS > periodFromS;
    }
}
