package dev.shardlog.index.columns;

import java.util.Arrays;
import java.util.stream.IntStream;
import org.apache.lucene.util.FixedBitSet;

/** Some documents of a segment. */
public sealed interface DocSet {
    DocSet EMPTY = new Listed(new int[0]);

    int count();

    long bytes();

    /** @param docs rising */
    record Listed(int[] docs) implements DocSet {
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

    /** Adds some rising documents. A bitset is changed in place, so whoever holds the old set may see them too. */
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
            case Listed(int[] docs) ->
                new Listed(IntStream.concat(
                                Arrays.stream(docs),
                                Arrays.stream(more).filter(doc -> Arrays.binarySearch(docs, doc) < 0))
                        .sorted()
                        .toArray());
        };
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
