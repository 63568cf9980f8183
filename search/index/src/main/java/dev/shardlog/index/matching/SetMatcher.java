package dev.shardlog.index.matching;

import static org.apache.lucene.search.DocIdSetIterator.NO_MORE_DOCS;

import dev.shardlog.index.columns.DocSet;

/** Matches the documents of a set. */
final class SetMatcher extends Matcher {
    /** Two lists that are both longer than this meet sooner if one is turned into bits. */
    private static final int FEW = 12;

    private final DocSet set;

    /** The part of a list that lies in the last window. */
    private int from;

    private int to;
    private int base = -1;

    SetMatcher(DocSet set) {
        this.set = set;
    }

    @Override
    public Effort effort() {
        return Effort.BIT;
    }

    @Override
    public long cost(long enough) {
        return set.count();
    }

    @Override
    public int next(int doc) {
        if (set instanceof DocSet.Listed(int[] docs)) {
            int place = DocSet.gallop(docs, to, docs.length, doc);
            return place == docs.length ? NO_MORE_DOCS : docs[place];
        }
        return doc;
    }

    private void moveTo(Window window, int[] docs) {
        if (base != window.base()) {
            base = window.base();
            from = DocSet.gallop(docs, to, docs.length, base);
            to = DocSet.gallop(docs, from, docs.length, window.end());
        }
    }

    @Override
    public void addTo(Window window) {
        switch (set) {
            case DocSet.Marked marked -> window.add(marked.bits());
            case DocSet.Listed(int[] docs) -> {
                moveTo(window, docs);
                window.add(docs, from, to);
            }
        }
    }

    @Override
    public void retain(Window window) {
        switch (set) {
            case DocSet.Marked marked -> window.retain(marked.bits());
            case DocSet.Listed(int[] docs) -> {
                moveTo(window, docs);
                if (window.isMarked() || Math.min(window.size(), to - from) > FEW) {
                    window.retain(window.spare().set(docs, from, to));
                } else {
                    intersect(window, docs);
                }
            }
        }
    }

    private void intersect(Window window, int[] docs) {
        int[] asked = window.docs();
        int size = window.size();
        int kept = 0;
        for (int i = 0, mine = from; i < size && mine < to; ) {
            if (asked[i] < docs[mine]) {
                i = DocSet.gallop(asked, i + 1, size, docs[mine]);
            } else if (docs[mine] < asked[i]) {
                mine = DocSet.gallop(docs, mine + 1, to, asked[i]);
            } else {
                asked[kept++] = asked[i++];
            }
        }
        window.truncate(kept);
    }
}
