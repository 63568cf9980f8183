package dev.shardlog.writer;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Stored;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/**
 * For how long owners have held one shard since its last batch, by their monotonic clocks alone. The log cannot tell an heir, so
 * {@link IdleReports} keep it in the metadata. A report names its batch, and counts for nothing once the log ends with another.
 *
 * <pre>
 * idle/SHARD    | position after the batch:8 | its timestamp:8 | idle microseconds:8
 * </pre>
 */
final class IdleTime {
    final String key;

    private long tail;
    private long timestamp;
    private long sinceNs;

    IdleTime(int shard) {
        this.key = "idle/" + shard;
    }

    /** Call as each batch is released. */
    void restart(long tail, long timestamp, long nowNs) {
        this.tail = tail;
        this.timestamp = timestamp;
        this.sinceNs = nowNs;
    }

    /** Goes on from what earlier owners have reported, and returns that. */
    long inherit(ClusterState state, long tail, long timestamp, long nowNs) {
        restart(tail, timestamp, nowNs);
        long micros = reportedMicros(state);
        sinceNs -= TimeUnit.MICROSECONDS.toNanos(micros);
        return micros;
    }

    long micros(long nowNs) {
        return TimeUnit.NANOSECONDS.toMicros(nowNs - sinceNs);
    }

    long reportedMicros(ClusterState state) {
        Stored stored = state.values().get(key);
        if (stored == null) {
            return 0;
        }
        ByteBuffer report = ByteBuffer.wrap(stored.bytes());
        return report.getLong() == tail && report.getLong() == timestamp ? report.getLong() : 0;
    }

    byte[] report(long nowNs) {
        return ByteBuffer.allocate(3 * Long.BYTES)
                .putLong(tail)
                .putLong(timestamp)
                .putLong(micros(nowNs))
                .array();
    }
}
