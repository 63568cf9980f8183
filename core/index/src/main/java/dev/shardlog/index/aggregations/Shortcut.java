package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.Entries;

/** Tells the bucket of most documents of one segment from a narrow array, without reading their values. For one thread. */
interface Shortcut {
    /** The code of a document whose values must be read. */
    int UNKNOWN = 0;

    /** The code of a document that is in no bucket. */
    int NONE = 1;

    /** The code of bucket 0. The others follow. */
    int FIRST = 2;

    int MOST_WIDTH = 16;

/** How many codes it gives for each document. At most one of them is unknown, and then the others are in no bucket. */
default int width() { return 1; }

/** Gives the codes of some rising documents. */
    void codesOf(int[] docs, int from, int count, int[] codes);

    /** Hears of the buckets of some documents that it did not know. */
    default void learn(Entries grouped) {}

    /** Hears that it has been told of all the buckets that these documents have. */
    default void learnt(int[] docs, int count) {}
}
