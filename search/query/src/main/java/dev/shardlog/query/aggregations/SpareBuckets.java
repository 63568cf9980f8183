package dev.shardlog.query.aggregations;

import java.util.List;
import java.util.function.ToIntFunction;

/** Changes how many more buckets the indexers return for a {@code terms} than are shown. */
public final class SpareBuckets {
    private static final int THINNINGS = 16;

    private SpareBuckets() {}

    /** The same aggregations, for when their first buckets did not settle the answer. */
    static List<Aggregation> thorough(List<Aggregation> aggregations) {
        return with(aggregations, TermsAggregation::thoroughCandidates);
    }

    /** The same aggregations, with so few spare buckets that {@code terms} within each other cannot pass the limit by those. */
    public static List<Aggregation> thinnedToFit(List<Aggregation> aggregations, int indexes) {
        List<Aggregation> thin = aggregations;
        for (int step = 0; step < THINNINGS && mostBuckets(thin) * indexes > Aggregation.MAX_BUCKETS; step++) {
            thin = with(thin, terms -> terms.size() + (terms.candidates() - terms.size()) / 2);
        }
        return thin;
    }

    private static double mostBuckets(List<Aggregation> aggregations) {
        return aggregations.stream()
                .mapToDouble(each -> each.shape().mostBuckets() * (1 + mostBuckets(each.children())))
                .sum();
    }

    private static List<Aggregation> with(List<Aggregation> aggregations, ToIntFunction<TermsAggregation> candidates) {
        return aggregations.stream()
                .map(each -> new Aggregation(
                        each.name(),
                        each.shape() instanceof TermsAggregation terms && terms.canAskForMore()
                                ? terms.withCandidates(candidates.applyAsInt(terms))
                                : each.shape(),
                        with(each.children(), candidates),
                        each.meta()))
                .toList();
    }
}
