package dev.shardlog.index.aggregations;

import static java.util.Objects.requireNonNull;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;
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

    /** The documents of one window: a list, bits, or both. */
    static final class Run {
        private final int base;
        private final int end;
        private final int size;
        private final long[] words;
        private final boolean keepsList;
        private volatile int @Nullable [] docs;

        /** The window keeps its form, since bits are quicker for what follows. */
        private Run(Window window, int size, boolean keepsList, boolean keepsBits) {
            Window copy = window.spare().set(window);
            this.base = window.base();
            this.end = window.end();
            this.size = size;
            this.keepsList = keepsList;
            this.words = keepsBits ? Arrays.copyOf(copy.words(), window.wordCount()) : new long[0];
            this.docs = keepsBits ? null : Arrays.copyOf(copy.docs(), size);
        }

        int base() {
            return base;
        }

        int end() {
            return end;
        }

        int size() {
            return size;
        }

        void list(Window scratch, Listed listed) throws IOException {
            int[] known = docs;
            if (known == null) {
                known = into(scratch).docs();
                docs = keepsList ? Arrays.copyOf(known, size) : null;
            }
            listed.accept(known, size);
        }

        Window into(Window window) {
            window.reset(base, end);
            if (words.length == 0) {
                return window.set(requireNonNull(docs), 0, size);
            }
            System.arraycopy(words, 0, window.words(), 0, words.length);
            return window;
        }
    }

    /** Those of one segment. */
    static final class Part {
        private final SearchedSegment segment;
        private final List<Run> runs = new ArrayList<>();
        private int count;
        private boolean compared;
        private @Nullable Difference difference;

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

        /** It is sought only once, for all the facets. */
        synchronized @Nullable Difference difference(IOSupplier<@Nullable Difference> seeker) throws IOException {
            if (!compared) {
                difference = seeker.get();
                compared = true;
            }
            return difference;
        }
    }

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
        boolean marked = !listed || (window.isMarked() && size > window.wordCount() / 2);
        memory.accept(RUN_BYTES + (listed ? 4L * size : 0) + (marked ? 8L * window.wordCount() : 0));
        if (parts.isEmpty() || parts.getLast().segment().place() != segment.place()) {
            parts.add(new Part(segment));
        }
        parts.getLast().count += size;
        parts.getLast().runs.add(new Run(window, size, listed, marked));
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
