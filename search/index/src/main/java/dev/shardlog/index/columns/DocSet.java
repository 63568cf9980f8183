package dev.shardlog.index.columns;

import java.util.Arrays;
import org.apache.lucene.util.FixedBitSet;

/** Some documents of a segment. */
public sealed interface DocSet {
    int count();

    long bytes();

    default boolean contains(int doc) {
        return switch (this) {
            case Listed(int[] docs) -> Arrays.binarySearch(docs, doc) >= 0;
            case Marked(FixedBitSet bits, int _) -> bits.get(doc);
        };
    }

    /** @param docs rising */
    record Listed(int[] docs) implements DocSet {
        public static final Listed EMPTY = new Listed(new int[0]);

        @Override
        public int count() {
            return docs.length;
        }

        @Override
        public long bytes() {
            return 4L * docs.length;
        }
    }

    /** @param count at least this many are set */
    record Marked(FixedBitSet bits, int count) implements DocSet {
        @Override
        public long bytes() {
            return bits.ramBytesUsed();
        }
    }

    /** Adds some documents. A bitset is changed in place, so whoever holds the old set may see them too. */
    static DocSet grow(DocSet set, int[] more, int maxDoc) {
        return switch (set) {
            case Marked(FixedBitSet bits, int count) -> {
                int added = 0;
                for (int doc : more) {
                    added += bits.getAndSet(doc) ? 0 : 1;
                }
                yield new Marked(bits, count + added);
            }
            // A list is copied each time, so it gives way long before it is as large as a bitset.
            case Listed(int[] docs)
            when docs.length + more.length > maxDoc / 512 ->
                grow(grow(new Marked(new FixedBitSet(maxDoc), 0), docs, maxDoc), more, maxDoc);
            case Listed(int[] docs) -> new Listed(union(docs, more));
        };
    }

    private static int[] union(int[] docs, int[] more) {
        int[] both = new int[docs.length + more.length];
        int size = 0;
        int from = 0;
        int[] rising = more.clone();
        Arrays.sort(rising);
        for (int doc : rising) {
            if (size > 0 && both[size - 1] == doc) {
                continue;
            }
            int to = seek(docs, from, docs.length, doc);
            System.arraycopy(docs, from, both, size, to - from);
            size += to - from;
            both[size++] = doc;
            from = to < docs.length && docs[to] == doc ? to + 1 : to;
        }
        System.arraycopy(docs, from, both, size, docs.length - from);
        return Arrays.copyOf(both, size + docs.length - from);
    }

    /** Like {@link #seek}, but quicker if the place is near. */
    static int gallop(int[] docs, int from, int to, int doc) {
        if (from >= to || docs[from] >= doc) {
            return from;
        }
        int low = from;
        int step = 1;
        for (; step < to - low && docs[low + step] < doc; step *= 2) {
            low += step;
        }
        return seek(docs, low + 1, low + Math.min(step, to - low), doc);
    }

    /** The first place from {@code from} on, and below {@code to}, whose document is not below {@code doc}; or else {@code to}. */
    static int seek(int[] docs, int from, int to, int doc) {
        int low = from;
        int high = to;
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (docs[middle] < doc) {
                low = middle + 1;
            } else {
                high = middle;
            }
        }
        return low;
    }
}
