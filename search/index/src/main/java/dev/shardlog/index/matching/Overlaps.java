package dev.shardlog.index.matching;

/** Counts in how many sets of a window each document is, up to a few, for 64 documents at a time. */
final class Overlaps {
    /** A document is in the nth if it is in n sets or more. */
    private final long[][] atLeast;

    private final Window last;
    private final int allSets;
    private int sets;

    /** Takes {@code most} of a window's spares. No more than {@code allSets} may be added. */
    Overlaps(Window window, int most, int allSets) {
        this.allSets = allSets;
        Window taken = window;
        this.atLeast = new long[most][];
        for (int count = 0; count < most; count++) {
            taken = taken.spare();
            atLeast[count] = taken.words();
        }
        this.last = taken;
    }

    /** The documents that are in the most sets that it counts. Its spares are free. */
    Window enough() {
        return last;
    }

    /** @param starts whether the set may be a document's first */
    void add(Window set, boolean starts) {
        int most = Math.min(atLeast.length, ++sets);
        // From a lower count, the sets that are left could not bring a document to enough.
        int least = Math.max(starts ? 0 : 1, atLeast.length - 1 - (allSets - sets));
        if (most > 0 && !set.isMarked() && set.size() < set.wordCount() / 4) {
            addListed(set, most, least);
        } else if (most > 0) {
            long[] docs = set.words();
            for (int count = most - 1; count >= Math.max(1, least); count--) {
                carry(atLeast[count - 1], docs, atLeast[count], set.wordCount());
            }
            if (least == 0) {
                carry(docs, docs, atLeast[0], set.wordCount());
            }
        }
    }

    private void addListed(Window set, int most, int least) {
        int[] docs = set.docs();
        int base = set.base();
        for (int count = most - 1; count >= least; count--) {
            long[] more = atLeast[count];
            long[] fewer = atLeast[Math.max(0, count - 1)];
            long first = count == 0 ? -1 : 0;
            for (int i = 0, size = set.size(); i < size; i++) {
                int word = (docs[i] - base) >> 6;
                more[word] |= (fewer[word] | first) & (1L << docs[i]);
            }
        }
    }

    /** Adds to a set the documents that two others share. */
    static void carry(long[] fewer, long[] docs, long[] more, int words) {
        for (int i = 0; i < words; i++) {
            more[i] |= fewer[i] & docs[i];
        }
    }
}
