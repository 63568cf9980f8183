package dev.shardlog.objectlog.format;

import dev.shardlog.objectlog.format.Extents.Extent;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.Predicate;

/** Extents of one segment in the order of their offsets. Any two hold the same blocks, or none in common. */
final class ExtentList {
    private static final int NEAR_END = 6;

    private final List<Extent> sorted = new ArrayList<>();
    private long bytes;

    /** Among the copies of a run, one in an object with an even sequence comes first. */
    void add(Extent extent) {
        sorted.add(countUpTo(extent.object().sequence % 2 == 0 ? extent.offset() - 1 : extent.offset()), extent);
        bytes += extent.bytes();
    }

    List<Extent> all() {
        return Collections.unmodifiableList(sorted);
    }

    long bytes() {
        return bytes;
    }

    List<Extent> startingFrom(long offset) {
        return sorted.subList(countUpTo(offset - 1), sorted.size());
    }

    /** Every copy of the run that covers an offset, as a view. */
    List<Extent> covering(long offset) {
        int end = countUpTo(offset);
        if (end == 0 || sorted.get(end - 1).next() <= offset) {
            return List.of();
        }
        int first = end - 1;
        while (first > 0 && sorted.get(first - 1).offset() == sorted.get(first).offset()) {
            first--;
        }
        return sorted.subList(first, end);
    }

    /** Returns whether any went. */
    boolean removeIf(Predicate<Extent> unwanted, Consumer<Extent> removed) {
        return sorted.removeIf(extent -> {
            boolean goes = unwanted.test(extent);
            if (goes) {
                bytes -= extent.bytes();
                removed.accept(extent);
            }
            return goes;
        });
    }

    /** The number of extents that start at or below an offset. */
    private int countUpTo(long offset) {
        int high = sorted.size();
        // Most searches are for a new run's place, which is at the end or just before it.
        int low = high > NEAR_END && sorted.get(high - NEAR_END).offset() <= offset ? high - NEAR_END : 0;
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
