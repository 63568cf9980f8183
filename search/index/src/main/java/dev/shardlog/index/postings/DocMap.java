package dev.shardlog.index.postings;

import org.apache.lucene.util.Bits;
import org.apache.lucene.util.FixedBitSet;
import org.jspecify.annotations.Nullable;

/** The numbers that one segment's documents get in a merge. At 12 bytes for 64 documents, it stays in the processor's cache. */
final class DocMap {
    private final long[] live;

    /** For each word of {@code live}, the new number of its first live document. */
    private final int[] firsts;

    private final int maxDoc;

    /** @param liveDocs null if all are live */
    DocMap(int first, int maxDoc, @Nullable Bits liveDocs) {
        FixedBitSet bits = new FixedBitSet(maxDoc);
        bits.set(0, maxDoc);
        if (liveDocs != null) {
            liveDocs.applyMask(bits, 0);
        }
        this.maxDoc = maxDoc;
        this.live = bits.getBits();
        this.firsts = new int[live.length + 1];
        firsts[0] = first;
        for (int word = 0; word < live.length; word++) {
            firsts[word + 1] = firsts[word] + Long.bitCount(live[word]);
        }
    }

    /** Whether every document keeps its number. */
    boolean isIdentity() {
        return firsts[0] == 0 && end() == maxDoc;
    }

    /** 1 if it is live, or else 0. */
    int liveBit(int doc) {
        return (int) (live[doc >>> 6] >>> doc) & 1;
    }

    int numberOf(int doc) {
        return firsts[doc >>> 6] + Long.bitCount(live[doc >>> 6] & ((1L << doc) - 1));
    }

    /** The number after those of its documents. */
    int end() {
        return firsts[live.length];
    }
}
