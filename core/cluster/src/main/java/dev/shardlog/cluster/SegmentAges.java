package dev.shardlog.cluster;

import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;

/**
 * How long ago segments ended, in {@link ElapsedTime}. A <em>sample</em> lists the segment that each shard had open at one
 * time, so all before it are at least as old as the sample. Samples are thinned as they age, and a few hundred cover any retention.
 *
 * <pre>
 * elapsed/open/MILLIS    for each shard: | epoch:4 | number:4 |
 * </pre>
 *
 * @param nowMillis the elapsed time
 */
public record SegmentAges(ClusterState state, long nowMillis) {
    /** An age may be underrated by one part in this many. */
    public static final int PRECISION = 32;

    private static final String SAMPLES = ValueKey.SEGMENT_AGES.text();
    private static final int ID_BYTES = 2 * Integer.BYTES;

    /** As of the last commit of the elapsed time. */
    public static SegmentAges of(ClusterState state) {
        return new SegmentAges(state, ElapsedTime.millis(state));
    }

    /** The retention of every segment before this one has passed. */
    public SegmentId firstRetained(int shard) {
        return firstYoungerThan(state.settings().retentionMillis(), shard);
    }

    /** Every segment before this one ended at least so long ago. */
    SegmentId firstYoungerThan(long ageMillis, int shard) {
        Map.Entry<String, Stored> sample =
                nowMillis < ageMillis ? null : samples().floorEntry(keyOf(nowMillis - ageMillis));
        return sample == null ? new SegmentId(shard, 0, 0) : openIn(sample.getValue(), shard);
    }

    /** For how long a shard's oldest segment has outlived the retention; 0 if it has not. */
    public long overdueMillis(int shard) {
        return samples().entrySet().stream()
                .takeWhile(sample -> timeOf(sample.getKey()) < expiredMillis())
                .filter(sample -> covers(sample.getValue(), state.shard(shard)))
                .mapToLong(sample -> expiredMillis() - timeOf(sample.getKey()))
                .findFirst()
                .orElse(0);
    }

    /** Whether the retention of some ended segment has yet to pass. */
    public boolean isAnyRetained() {
        return isAnyYoungerThan(state.settings().retentionMillis());
    }

    public boolean isAnyYoungerThan(long ageMillis) {
        return hasUnsampledEnd() || (!samples().isEmpty() && timeOf(samples().lastKey()) > nowMillis - ageMillis);
    }

    /** Commits the elapsed time, with a sample if a segment has ended since the last. */
    public Command.Put commit() {
        return ElapsedTime.advance(
                state, nowMillis, hasUnsampledEnd() ? Map.of(keyOf(nowMillis), sample()) : Map.of(), needless());
    }

    private boolean hasUnsampledEnd() {
        Map.Entry<String, Stored> last = samples().lastEntry();
        return state.shards().stream()
                .map(shard -> shard.chain().segments())
                .filter(segments -> segments.size() > 1)
                .map(segments -> segments.getLast().id())
                .anyMatch(open -> last == null || !open.equals(openIn(last.getValue(), open.shard())));
    }

    private byte[] sample() {
        ByteBuffer out = ByteBuffer.allocate(state.shards().size() * ID_BYTES);
        for (Shard shard : state.shards()) {
            Segment open = shard.chain().open();
            if (open != null) {
                out.position(shard.number() * ID_BYTES)
                        .putInt(open.id().epoch())
                        .putInt(open.id().number());
            }
        }
        return out.array();
    }

    /** The samples whose segments are gone, and those whose neighbours lie close together for their age. */
    private List<String> needless() {
        List<String> needless = new ArrayList<>(samples().entrySet().stream()
                .takeWhile(sample -> state.shards().stream().noneMatch(shard -> covers(sample.getValue(), shard)))
                .map(Map.Entry::getKey)
                .toList());
        List<Long> times = samples().keySet().stream()
                .skip(needless.size())
                .map(SegmentAges::timeOf)
                .toList();
        for (int kept = 0, at = 1; at < times.size() - 1; at++) {
            long next = times.get(at + 1);
            if (next - times.get(kept) <= (nowMillis - next) / PRECISION) {
                needless.add(keyOf(times.get(at)));
            } else {
                kept = at;
            }
        }
        return needless;
    }

    /** Whether a shard still has a segment that had ended when the sample was taken. */
    private static boolean covers(Stored sample, Shard shard) {
        List<Segment> segments = shard.chain().segments();
        return !segments.isEmpty() && segments.getFirst().id().compareTo(openIn(sample, shard.number())) < 0;
    }

    private long expiredMillis() {
        return nowMillis - state.settings().retentionMillis();
    }

    private NavigableMap<String, Stored> samples() {
        return state.values(SAMPLES);
    }

    private static SegmentId openIn(Stored sample, int shard) {
        ByteBuffer in = ByteBuffer.wrap(sample.bytes()).position(shard * ID_BYTES);
        return new SegmentId(shard, in.getInt(), in.getInt());
    }

    private static String keyOf(long millis) {
        return SAMPLES + HexFormat.of().toHexDigits(millis);
    }

    private static long timeOf(String key) {
        return HexFormat.fromHexDigitsToLong(key, SAMPLES.length(), key.length());
    }
}
