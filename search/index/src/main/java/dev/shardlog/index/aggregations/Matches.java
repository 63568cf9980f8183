package dev.shardlog.index.aggregations;

import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Window;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.function.LongConsumer;

/** Documents that aggregations will go through, perhaps many times. One thread adds them, and then any may read. */
public final class Matches {
    /** Lists are the quickest to read, so bits are used only past this many documents. */
    private static final int MOST_LISTED = 1 << 18;

    private static final int RUN_BYTES = 64;

    /** Takes some rising documents, and leaves them as they are. */
    interface Listed {
        void accept(int[] docs, int count) throws IOException;
    }

    /** The documents of one window: a list, or else bits. */
    record Run(int base, int end, int[] docs, long[] words) {
        void list(Window scratch, Listed listed) throws IOException {
            if (words.length == 0) {
                listed.accept(docs, docs.length);
            } else {
                listed.accept(into(scratch).docs(), scratch.size());
            }
        }

        Window into(Window window) {
            window.reset(base, end);
            if (words.length == 0) {
                return window.set(docs, 0, docs.length);
            }
            System.arraycopy(words, 0, window.words(), 0, words.length);
            return window;
        }
    }

    record Part(SearchedSegment segment, List<Run> runs) {}

    private final LongConsumer memory;
    private final List<Part> parts = new ArrayList<>();
    private long count;

    /** @param memory is told of the bytes that it takes */
    public Matches(LongConsumer memory) {
        this.memory = memory;
    }

    /** A segment's windows come together, and in their order. */
    public void add(SearchedSegment segment, Window window) {
        int size = window.size();
        if (size == 0) {
            return;
        }
        count += size;
        boolean listed = count <= MOST_LISTED || size <= 2 * window.wordCount();
        memory.accept(RUN_BYTES + (listed ? 4L * size : 8L * window.wordCount()));
        if (parts.isEmpty() || parts.getLast().segment().place() != segment.place()) {
            parts.add(new Part(segment, new ArrayList<>()));
        }
        // The window keeps its form, since bits are quicker for what follows.
        Window copy = window.spare().set(window);
        parts.getLast()
                .runs()
                .add(new Run(
                        window.base(),
                        window.end(),
                        listed ? Arrays.copyOf(copy.docs(), size) : new int[0],
                        listed ? new long[0] : Arrays.copyOf(copy.words(), window.wordCount())));
    }

    /** Takes over those of other segments. */
    public void absorb(Matches other) {
        count += other.count;
        parts.addAll(other.parts);
        parts.sort(Comparator.comparingInt(part -> part.segment().place()));
    }

    long count() {
        return count;
    }

    List<Part> parts() {
        return parts;
    }
}
