package dev.shardlog.index.postings;

import org.apache.lucene.index.Terms;

/** A field with positions that lies in arrays, from which a segment is written without a call for each occurrence. */
public abstract class PlacedTerms extends Terms {
    /**
     * The terms in order.
     *
     * @param places term after term, each one's rising: {@code | document: 32 | position: 32 |}
     * @param textStarts for each term, and one more
     * @param placeStarts likewise
     */
    public record Sorted(int size, byte[] text, int[] textStarts, long[] places, int[] placeStarts) {}

    protected abstract Sorted sorted();
}
