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
    /** How many documents {@link #listAll} gives at a time. */
    static final int BATCH = 512;

    /** Bits stay bits unless there are this many words for each document. Reading those in order is quicker than seeking each. */
    private static final int SPARSE = 2;

    private static final int RUN_BYTES = 64;

    private static final int WHOLE_WINDOW_WORDS = Window.MOST_DOCS / Long.SIZE;
    private static final int MOST_IDLE = 64;

    /** The bits of whole windows, which would be a quarter of a faceted search's garbage. */
    private static final ThreadLocal<List<long[]>> IDLE = ThreadLocal.withInitial(ArrayList::new);

    /** Takes some rising documents, and leaves them as they are. */
    interface Listed {
        void accept(int[] docs, int count) throws IOException;
    }

    /** The documents of one window: a list, or else bits. */
    record Run(int base, int end, int[] docs, long[] words) {
        boolean isDense() {
            return words.length > 0;
        }

        /** For a document of its window. */
        boolean contains(int doc) {
            return isDense()
                    ? ((words[(doc - base) / Long.SIZE] >>> doc) & 1) != 0
                    : Arrays.binarySearch(docs, doc) >= 0;
        }

        void list(Window scratch, Listed listed) throws IOException {
            if (words.length == 0) {
                listed.accept(docs, docs.length);
            } else {
                listed.accept(into(scratch).docs(), scratch.size());
            }
        }

        Window into(Window window) {
            window.reset(base, end);
            return isDense() ? window.set(words, 0) : window.set(docs, 0, docs.length);
        }
    }

    /** The documents of one segment. */
    static final class Part {
        private final SearchedSegment segment;
        private final List<Run> runs = new ArrayList<>();
        private int count;

        private Part(SearchedSegment segment) {
            this.segment = segment;
        }

        SearchedSegment segment() {
            return segment;
        }

        List<Run> runs() {
            return runs;
        }

        int count() {
            return count;
        }
    }

    private final LongConsumer memory;
    private final List<Part> parts = new ArrayList<>();
    private long count;

    /** @param memory is told of the bytes that it takes */
    public Matches(LongConsumer memory) {
        this.memory = memory;
    }

    /** Gives every document of a segment. */
    static void listAll(int maxDoc, Listed listed) throws IOException {
        int[] docs = new int[BATCH];
        for (int base = 0; base < maxDoc; base += BATCH) {
            int count = Math.min(BATCH, maxDoc - base);
            for (int i = 0; i < count; i++) {
                docs[i] = base + i;
            }
            listed.accept(docs, count);
        }
    }

    /** A segment's windows come together, and in their order. */
    public void add(SearchedSegment segment, Window window) {
        int size = window.size();
        if (size == 0) {
            return;
        }
        count += size;
        boolean listed = size <= (window.isMarked() ? window.wordCount() / SPARSE : 2 * window.wordCount());
        memory.accept(RUN_BYTES + (listed ? 4L * size : 8L * window.wordCount()));
        if (parts.isEmpty() || parts.getLast().segment().place() != segment.place()) {
            parts.add(new Part(segment));
        }
        parts.getLast().count += size;
        // The window keeps its form, since bits are quicker for what follows.
        Window copy = listed == window.isMarked() ? window.spare().set(window) : window;
        parts.getLast()
                .runs()
                .add(new Run(
                        window.base(),
                        window.end(),
                        listed ? Arrays.copyOf(copy.docs(), size) : new int[0],
                        listed ? new long[0] : wordsOf(copy)));
    }

    private static long[] wordsOf(Window window) {
        List<long[]> idle = window.wordCount() == WHOLE_WINDOW_WORDS ? IDLE.get() : List.of();
        if (idle.isEmpty()) {
            return Arrays.copyOf(window.words(), window.wordCount());
        }
        long[] words = idle.removeLast();
        System.arraycopy(window.words(), 0, words, 0, WHOLE_WINDOW_WORDS);
        return words;
    }

    /** Leaves its arrays to the thread's next search. Nobody may read it any more. */
    public void release() {
        for (Part part : parts) {
            List<long[]> idle = IDLE.get();
            for (Run run : part.runs) {
                if (run.words.length == WHOLE_WINDOW_WORDS && idle.size() < MOST_IDLE) {
                    idle.add(run.words);
                }
            }
        }
        parts.clear();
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
