package dev.shardlog.index.search;

import java.io.IOException;
import org.apache.lucene.index.LeafReaderContext;
import org.apache.lucene.search.FilterWeight;
import org.apache.lucene.search.Scorer;
import org.apache.lucene.search.ScorerSupplier;
import org.apache.lucene.search.Weight;
import org.jspecify.annotations.Nullable;

/**
 * Makes a sorted search visit one match at a time. Only then does Lucene pass over the documents that the sorted field's
 * index rules out. Its faster way through a disjunction reads the field of every match.
 */
final class Skipping extends FilterWeight {
    Skipping(Weight plain) {
        super(plain);
    }

    @Override
    public @Nullable ScorerSupplier scorerSupplier(LeafReaderContext segment) throws IOException {
        ScorerSupplier plain = in.scorerSupplier(segment);
        return plain == null
                ? null
                : new ScorerSupplier() {
                    @Override
                    public Scorer get(long leadCost) throws IOException {
                        return plain.get(leadCost);
                    }

                    @Override
                    public long cost() {
                        return plain.cost();
                    }
                };
    }
}
