package dev.shardlog.broker.store;

import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * A set of offsets.
 *
 * @param spans in order, none empty, and no two touching
 */
public record OffsetSet(List<Span> spans) {
    /** The offsets from {@code from}, included, to {@code to}, excluded. */
    public record Span(long from, long to) {}

    public static final OffsetSet NONE = new OffsetSet(List.of());

    /** Sorts and merges the spans. */
    public OffsetSet {
        List<Span> sorted = new ArrayList<>(spans);
        sorted.removeIf(span -> span.from() >= span.to());
        sorted.sort(Comparator.comparingLong(Span::from));
        List<Span> merged = new ArrayList<>();
        for (Span span : sorted) {
            if (merged.isEmpty() || merged.getLast().to() < span.from()) {
                merged.add(span);
            } else if (merged.getLast().to() < span.to()) {
                merged.add(new Span(merged.removeLast().from(), span.to()));
            }
        }
        spans = List.copyOf(merged);
    }

    public static OffsetSet of(long from, long to) {
        return new OffsetSet(List.of(new Span(from, to)));
    }

    public boolean isEmpty() {
        return spans.isEmpty();
    }

    public boolean contains(long offset) {
        return reachFrom(offset) > offset;
    }

    /** The first offset at or after this one that the set lacks. */
    public long reachFrom(long offset) {
        for (Span span : spans) {
            if (span.from() <= offset && offset < span.to()) {
                return span.to();
            }
        }
        return offset;
    }

    /** The offset that follows the last one in the set, or 0. */
    public long end() {
        return spans.isEmpty() ? 0 : spans.getLast().to();
    }

    public OffsetSet plus(OffsetSet other) {
        return new OffsetSet(Stream.concat(spans.stream(), other.spans.stream()).toList());
    }

    public OffsetSet minus(OffsetSet other) {
        List<Span> left = new ArrayList<>();
        for (Span span : spans) {
            long from = span.from();
            for (Span cut : other.spans) {
                if (cut.to() > from && cut.from() < span.to()) {
                    left.add(new Span(from, cut.from()));
                    from = cut.to();
                }
            }
            left.add(new Span(from, span.to()));
        }
        return new OffsetSet(left);
    }
}
