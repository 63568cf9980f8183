package dev.shardlog.writer.pacing;

import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.ProducerId;
import java.time.Duration;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * One shard's producers that write to {@link CostlyIndexes}. They wait in a line of their own, so that nobody waits behind them. A
 * request for a turn names no index, so a producer counts as one by its latest entry.
 */
public final class CostlyLine {
    private static final long REMEMBERED_NS = Duration.ofSeconds(5).toNanos();

    /** A producer beyond these is still turned away without credit, but takes its turns with the others. */
    private static final int MOST_PRODUCERS = 1024;

    public final TurnLine line = new TurnLine();

    /** Shared with the other shards of its partition. Null while none is costly. */
    @Nullable
    CostlyIndexes indexes;

    private final Map<ProducerId, Long> heardNs = new HashMap<>();

    /** Returns whether the entry writes to a costly index. */
    public boolean note(Entry entry, long nowNs) {
        boolean costly = indexes != null && indexes.areWrittenBy(entry);
        if (!heardNs.isEmpty()) {
            heardNs.remove(entry.producer());
        }
        if (costly && heardNs.size() < MOST_PRODUCERS) {
            heardNs.put(entry.producer(), nowNs);
        }
        return costly;
    }

    /** Whether this producer's request for a turn belongs here. */
    boolean takes(ProducerId producer, long nowNs) {
        return indexes != null && heardNs.replace(producer, nowNs) != null;
    }

    /** Whether the second credit has room. */
    boolean admits(boolean small, long awakeNs) {
        return indexes == null || indexes.credit.admits(small, awakeNs);
    }

    void take(int writes, boolean small, boolean costly, long awakeNs) {
        if (indexes != null && costly) {
            indexes.credit.take(writes, small, awakeNs);
        } else if (indexes != null) {
            indexes.credit.pass(writes);
        }
    }

    public void expire(long nowNs) {
        if (line.size() + heardNs.size() > 0) {
            line.expire(nowNs);
            heardNs.values().removeIf(sinceNs -> nowNs - sinceNs > REMEMBERED_NS);
        }
    }
}
