package dev.shardlog.index.search;

import java.io.IOException;
import java.util.Collection;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.CollectorManager;
import org.apache.lucene.search.DocIdSet;
import org.apache.lucene.search.DocIdStream;
import org.apache.lucene.search.ScoreMode;
import org.apache.lucene.search.SimpleCollector;
import org.apache.lucene.util.BitDocIdSet;
import org.apache.lucene.util.DocIdSetBuilder;
import org.apache.lucene.util.FixedBitSet;
import org.apache.lucene.util.IntsRef;

/** Collects every match of a query. */
record Matches(int maxDoc) implements CollectorManager<Matches.Share, DocIdSet> {
    private static final int BATCH = 256;

    /** What one thread found. */
    static final class Share extends SimpleCollector {
        private final DocIdSetBuilder found;
        private final int[] batch = new int[BATCH];
        private int base;

        private Share(int maxDoc) {
            this.found = new DocIdSetBuilder(maxDoc);
        }

        @Override
        protected void doSetNextReader(LeafReaderContext segment) {
            base = segment.docBase;
        }

        @Override
        public void collect(int doc) {
            found.grow(1).add(base + doc);
        }

        @Override
        public void collect(DocIdStream docs) {
            for (int count = docs.intoArray(batch); count > 0; count = docs.intoArray(batch)) {
                for (int i = 0; i < count; i++) {
                    batch[i] += base;
                }
                found.grow(count).add(new IntsRef(batch, 0, count));
            }
        }

        @Override
        public ScoreMode scoreMode() {
            return ScoreMode.COMPLETE_NO_SCORES;
        }
    }

    @Override
    public Share newCollector() {
        return new Share(maxDoc);
    }

    @Override
    public DocIdSet reduce(Collection<Share> shares) throws IOException {
        if (shares.size() == 1) {
            return shares.iterator().next().found.build();
        }
        FixedBitSet all = new FixedBitSet(maxDoc);
        for (Share share : shares) {
            all.or(share.found.build().iterator());
        }
        return new BitDocIdSet(all, all.cardinality());
    }
}
