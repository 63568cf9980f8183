package dev.shardlog.writer.pacing;

import dev.shardlog.protocol.Entry;
import dev.shardlog.reader.AskProgress.Progress;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * The indexes of one partition whose writes its copies skip, so that other indexes' can pass. The partition's own credit follows those
 * others. Writes to these indexes need a second credit as well, which follows the first skipped write. See journal/bugs/hang-304.md.
 */
final class CostlyIndexes {
    /** A paced backlog runs out now and then, and its index is no cheaper for that. */
    private static final long REMEMBERED_NS = Duration.ofSeconds(10).toNanos();

    final FeedCredit credit;

    /** By name, when a copy last had skipped writes of it. */
    private final Map<String, Long> skippedNs = new TreeMap<>();

    CostlyIndexes(long nowNs) {
        this.credit = new FeedCredit(nowNs);
    }

    /** Takes what {@link FeedCredit#hear} does. */
    void hear(String indexer, List<Progress> shards, Map<Integer, Long> tails, long nowNs) {
        for (Progress shard : shards) {
            if (shard.passing() != null) {
                shard.passing().skipped().forEach(index -> skippedNs.put(index, nowNs));
            }
        }
        credit.hear(indexer, shards, tails, nowNs);
    }

    /** False once no index is costly any more. */
    boolean update(long nowNs) {
        credit.update(nowNs);
        skippedNs.values().removeIf(heardNs -> nowNs - heardNs > REMEMBERED_NS);
        return !skippedNs.isEmpty();
    }

    boolean areWrittenBy(Entry entry) {
        return entry.writesTo(skippedNs::containsKey);
    }
}
