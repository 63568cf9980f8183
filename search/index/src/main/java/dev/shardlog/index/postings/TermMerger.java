package dev.shardlog.index.postings;

import java.io.IOException;
import java.util.List;
import org.apache.lucene.util.BytesRef;

/** Merges one field's terms. The inputs are few, and many have the same term, so scanning their keys beats a heap. */
final class TermMerger {
    /** The first {@code left} have a term. They stay in the order of their documents. */
    private final TermSource[] sources;

    private final BytesRef[] terms;
    private final long[] keys;
    private final long[] secondKeys;

    /** The places of the sources that have the least term. */
    private final int[] least;

    private int left;

    TermMerger(List<TermSource> inOrder) throws IOException {
        this.sources = inOrder.toArray(TermSource[]::new);
        this.left = sources.length;
        this.terms = new BytesRef[left];
        this.keys = new long[left];
        this.secondKeys = new long[left];
        this.least = new int[left];
        for (int place = left - 1; place >= 0; place--) {
            step(place);
        }
    }

    void writeTo(TermWriter out, BlockWriter blocks) throws IOException {
        while (left > 0) {
            writeLeast(out, blocks);
        }
    }

    private void writeLeast(TermWriter out, BlockWriter blocks) throws IOException {
        int count = findLeast();
        for (int i = 0; i < count; i++) {
            sources[least[i]].copyTo(blocks);
        }
        blocks.endTerm(terms[least[0]], out);
        for (int i = count - 1; i >= 0; i--) {
            step(least[i]);
        }
    }

    private int findLeast() {
        long key = Long.MAX_VALUE;
        for (int place = 0; place < left; place++) {
            key = Math.min(key, keys[place]);
        }
        int tied = 0;
        for (int place = 0; place < left; place++) {
            least[tied] = place;
            // One if they are equal, without a branch.
            tied += Long.numberOfLeadingZeros(keys[place] ^ key) >>> 6;
        }
        int count = 1;
        for (int i = 1; i < tied; i++) {
            int order = Long.compare(secondKeys[least[i]], secondKeys[least[0]]);
            order = order != 0 ? order : TermOrder.breakSecondTie(terms[least[i]], terms[least[0]]);
            if (order <= 0) {
                count = order < 0 ? 0 : count;
                least[count++] = least[i];
            }
        }
        return count;
    }

    private void step(int place) throws IOException {
        BytesRef term = sources[place].next();
        if (term != null) {
            terms[place] = term;
            keys[place] = TermOrder.keyOf(term);
            secondKeys[place] = TermOrder.secondKeyOf(term);
        } else {
            int after = --left - place;
            System.arraycopy(sources, place + 1, sources, place, after);
            System.arraycopy(terms, place + 1, terms, place, after);
            System.arraycopy(keys, place + 1, keys, place, after);
            System.arraycopy(secondKeys, place + 1, secondKeys, place, after);
        }
    }
}
