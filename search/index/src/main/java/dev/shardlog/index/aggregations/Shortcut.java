package dev.shardlog.index.aggregations;

import dev.shardlog.index.columns.Entries;

/** Tells the buckets of most documents of one segment from a narrow array, without reading their values. For one thread. */
sealed interface Shortcut permits Shortcut.Single, SeveralTermsShortcut {
    /** The code of a document whose values must be read. */
    int UNKNOWN = 0;

    /** The code of a document that is in no bucket. The next three mean the same, so that counting them need not take turns. */
    int NONE = 1;

    /** The code of bucket 0. The others follow. */
    int FIRST = 5;

    /** For documents that are in one bucket at most. */
    non-sealed interface Single extends Shortcut {
        /** Gives the codes of some rising documents. */
        void codesOf(int[] docs, int from, int count, int[] codes);
    }

    /** Hears of the buckets of some documents that it did not know. */
    default void learn(Entries grouped) {}

    /** Hears that it has been told of all the buckets that these documents have. */
    default void learnt(int[] docs, int count) {}
}
