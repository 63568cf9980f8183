package dev.shardlog.objectlog;

import dev.shardlog.loglet.SegmentId;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Where one segment's runs are stored, in the order of their offsets. Runs may be missing, or be there several times.
 *
 * <p>A run that rides in two consecutive objects is read from the one with the even sequence. Every shard then reads
 * the same half of the objects, and finds two runs side by side in each.
 */
final class Extents {
    /** The blocks from {@code offset} up to {@code next}, which take {@code bytes} from {@code at} in an object. */
    record Extent(long offset, long next, StoredObject object, int at, int bytes, boolean firstSend) {
        /** The two as one, if {@code right} lies directly after this one in the same object. */
        Optional<Extent> joinedTo(Extent right) {
            return object.equals(right.object) && at + bytes == right.at
                    ? Optional.of(new Extent(offset, right.next, object, at, bytes + right.bytes, firstSend))
                    : Optional.empty();
        }
    }

    private final List<Extent> sorted = new ArrayList<>();
    private long confirmed;

    /** Where the last search for the tail ended, so that the next need not pass every run. */
    private long knownTail;

    /** Files each run of an object under its segment. */
    static void file(Table table, StoredObject object, Map<SegmentId, Extents> bySegment) {
        int at = table.bytes();
        for (Table.Run run : table.runs()) {
            Extents extents = bySegment.computeIfAbsent(run.segment(), id -> new Extents());
            int place = extents.countUpTo(object.sequence % 2 == 0 ? run.offset() - 1 : run.offset());
            extents.sorted.add(place, new Extent(run.offset(), run.next(), object, at, run.bytes(), run.firstSend()));
            extents.confirmed = Math.max(extents.confirmed, run.confirmed());
            at += run.bytes();
        }
    }

    List<Extent> all() {
        return Collections.unmodifiableList(sorted);
    }

    /** The highest tail that any object says was confirmed. */
    long confirmed() {
        return confirmed;
    }

    /** The end of the prefix that has no gap. */
    long tail() {
        for (Extent extent : startingFrom(knownTail)) {
            if (extent.offset() == knownTail) {
                knownTail = extent.next();
            }
        }
        return knownTail;
    }

    List<Extent> beyondTail() {
        return List.copyOf(startingFrom(tail()));
    }

    private List<Extent> startingFrom(long offset) {
        return sorted.subList(countUpTo(offset - 1), sorted.size());
    }

    /** No object up to this sequence holds a block beyond the {@link #tail}, read or not; -1 if nothing shows that. */
    long nothingBeyondTailUpTo() {
        long tail = tail();
        return sorted.stream()
                .filter(extent -> extent.firstSend() && extent.offset() < tail)
                .mapToLong(extent -> extent.object().sequence)
                .max()
                .orElse(-1);
    }

    /** Every copy of the run that covers an offset. */
    List<Extent> covering(long offset) {
        int last = countUpTo(offset) - 1;
        return last < 0 || sorted.get(last).next() <= offset
                ? List.of()
                : List.copyOf(sorted.subList(countUpTo(sorted.get(last).offset() - 1), last + 1));
    }

    /**
     * Consecutive extents from the run that covers {@code offset}, until {@code maxBytes} lie beyond that one. Runs that
     * lie side by side make one extent.
     */
    List<Extent> from(long offset, long limit, int maxBytes, int maxCount) {
        int last = countUpTo(offset) - 1;
        if (last < 0 || sorted.get(last).next() <= offset) {
            return List.of();
        }
        int first = countUpTo(sorted.get(last).offset() - 1);
        List<Extent> chain = new ArrayList<>(List.of(sorted.get(first)));
        long bytes = chain.getFirst().offset() == offset ? chain.getFirst().bytes() : 0;
        for (Extent extent : sorted.subList(first + 1, sorted.size())) {
            long next = chain.getLast().next();
            if (extent.offset() > next || next >= limit || bytes >= maxBytes || chain.size() >= maxCount) {
                break;
            }
            if (extent.offset() == next) {
                chain.getLast()
                        .joinedTo(extent)
                        .ifPresentOrElse(joined -> chain.set(chain.size() - 1, joined), () -> chain.add(extent));
                bytes += extent.bytes();
            }
        }
        return chain;
    }

    void removeIf(Predicate<Extent> unwanted, Consumer<Extent> removed) {
        knownTail = 0;
        sorted.removeIf(extent -> {
            boolean goes = unwanted.test(extent);
            if (goes) {
                removed.accept(extent);
            }
            return goes;
        });
    }

    /** The number of extents that start at or below an offset. */
    private int countUpTo(long offset) {
        int low = 0;
        int high = sorted.size();
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (sorted.get(middle).offset() <= offset) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
