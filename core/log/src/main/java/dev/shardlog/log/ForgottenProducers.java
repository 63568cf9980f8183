package dev.shardlog.log;

import dev.shardlog.protocol.ProducerId;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/**
 * A bounded summary of the producers that a shard has forgotten. It never misses one, so an entry that it does not cover
 * is certainly no resend. It covers few others: a producer that is older or younger than a crowd of forgotten ones, or
 * has counted further than they did, is told apart from them.
 *
 * <pre>
 * | misdated until:8 | ranges:4 | range...
 * range: | first issued:8 | last issued:8 | last sequence:8
 * </pre>
 */
final class ForgottenProducers {
    /** For each power of two of the last sequence. */
    private static final int RANGES_OF_A_CLASS = 64;

    private static final int RANGE_BYTES = 24;

    /** Forgotten producers were issued from {@code from} to {@code to}, and none passed {@code lastSequence}. */
    private record Range(long from, long to, long lastSequence) {}

    private List<Range> ranges = new ArrayList<>();
    private boolean grown;

    /** An earlier release may have issued forgotten producers with any date up to this. */
    private long misdatedUntil;

    /** Call {@link #compact} after a round of these. */
    void add(long fromMicros, long toMicros, long lastSequence) {
        ranges.add(new Range(fromMicros, toMicros, lastSequence));
        grown = true;
    }

    /**
     * Covers every producer issued up to {@code untilMicros}. If that lies ahead, it is a wrong clock's date, and right ones
     * will give the same dates to new producers. So an id from that span is covered only if it lacks the
     * {@linkplain ProducerId#isMarked mark} of new ones.
     */
    void addAllUntil(long untilMicros, long nowMicros) {
        add(0, Math.min(untilMicros, nowMicros), Long.MAX_VALUE);
        addUnmarkedUntil(untilMicros);
    }

    void addUnmarkedUntil(long untilMicros) {
        misdatedUntil = Math.max(misdatedUntil, untilMicros);
    }

    /** The highest sequence that this producer may have logged before it was forgotten; 0 if there is none. */
    long lastSequence(ProducerId producer) {
        return producer.issuedMicros() <= misdatedUntil && misdatedUntil > 0 && !producer.isMarked()
                ? Long.MAX_VALUE
                : lastSequence(producer.issuedMicros());
    }

    /** The highest sequence that a forgotten producer of this date may have logged; 0 if there is none. */
    long lastSequence(long issuedMicros) {
        long last = 0;
        for (Range range : ranges) {
            if (range.from() <= issuedMicros && issuedMicros <= range.to()) {
                last = Math.max(last, range.lastSequence());
            }
        }
        return last;
    }

    void compact(long nowMicros) {
        if (grown) {
            grown = false;
            Map<Integer, List<Range>> classes = ranges.stream()
                    .sorted(Comparator.comparingLong(Range::from))
                    .collect(Collectors.groupingBy(
                            range -> Long.numberOfLeadingZeros(range.lastSequence()),
                            TreeMap::new,
                            Collectors.toList()));
            ranges = new ArrayList<>();
            classes.values().forEach(sorted -> join(sorted, nowMicros));
        }
    }

    /** Joins neighbours across all but the widest gaps, and never across the dates of producers still to come. */
    private void join(List<Range> sorted, long nowMicros) {
        long[] gaps = new long[sorted.size()];
        long reached = sorted.getFirst().to();
        for (int i = 1; i < gaps.length; i++) {
            long from = sorted.get(i).from();
            gaps[i] = reached < nowMicros && nowMicros < from ? Long.MAX_VALUE : from - reached;
            reached = Math.max(reached, sorted.get(i).to());
        }
        Set<Integer> kept = IntStream.range(1, gaps.length)
                .boxed()
                .sorted(Comparator.<Integer>comparingLong(i -> gaps[i]).reversed())
                .limit(RANGES_OF_A_CLASS - 1)
                .collect(Collectors.toSet());
        for (int i = 0; i < gaps.length; i++) {
            Range next = sorted.get(i);
            if (i == 0 || kept.contains(i)) {
                ranges.add(next);
            } else {
                Range last = ranges.removeLast();
                ranges.add(new Range(
                        last.from(),
                        Math.max(last.to(), next.to()),
                        Math.max(last.lastSequence(), next.lastSequence())));
            }
        }
    }

    int encodedBytes() {
        return Long.BYTES + Integer.BYTES + RANGE_BYTES * ranges.size();
    }

    void encode(ByteBuffer out) {
        out.putLong(misdatedUntil).putInt(ranges.size());
        ranges.forEach(range -> out.putLong(range.from()).putLong(range.to()).putLong(range.lastSequence()));
    }

    void decode(ByteBuffer in) {
        misdatedUntil = in.getLong();
        for (int left = in.getInt(); left > 0; left--) {
            ranges.add(new Range(in.getLong(), in.getLong(), in.getLong()));
        }
    }
}
