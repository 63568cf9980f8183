package dev.shardlog.index.aggregations;

import dev.shardlog.index.aggregations.Bucketing.Chosen;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.BucketOrder;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.TermsAggregation;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.PriorityQueue;
import java.util.Set;
import java.util.function.Predicate;

/** Computes a {@code terms}: the buckets that may be shown, and a bound on the rest. */
final class TermsAggregator {
    private TermsAggregator() {}

    static Buckets run(Aggregator aggregator, TermsAggregation terms, List<Aggregation> children, Matches docs)
            throws IOException {
        SearchColumn column = terms.column();
        Bucketing source = new Bucketing(
                aggregator,
                column,
                terms.missing(),
                column.hasTerms()
                        ? new TermGrouping(
                                aggregator.dictionaries.of(Schema.scoped(aggregator.scope.index(), column.path())),
                                terms.missing(),
                                aggregator.budget)
                        : new NumberGrouping(number -> number, column.isReal(), 0, 1, aggregator.budget));
        Counts counts = count(source, terms, docs);
        Counts shown = terms.minDocuments() == 0 ? count(source, terms, aggregator.everything()) : counts;
        int wanted = terms.candidates();
        Comparator<Chosen> order = Comparator.comparing(Chosen::counted, terms.roughOrder());
        // One more than is wanted tells how many documents those left out can have.
        PriorityQueue<Chosen> worstFirst = new PriorityQueue<>(order.reversed());
        Counts.Visitor offer = (number, anywhere) -> {
            Chosen bucket = source.choose(number, counts.of(number));
            if (worstFirst.size() <= wanted) {
                worstFirst.add(bucket);
            } else if (order.compare(bucket, worstFirst.element()) < 0) {
                worstFirst.remove();
                worstFirst.add(bucket);
            }
            return 1;
        };
        if (!terms.keepsCommonest()
                || wanted >= Math.min(counts.sum(), source.grouping().size())) {
            shown.forEach(offer);
        } else {
            counts.forCommonest(
                    wanted + 1,
                    terms.order().stream().noneMatch(level -> level.by() == BucketOrder.By.KEY && level.descending()),
                    offer);
            if (worstFirst.size() <= wanted && terms.minDocuments() == 0) {
                worstFirst.clear();
                shown.forEach(offer);
            }
        }

        // A term with no documents may still be shown, so leaving one out is an error too.
        long error = worstFirst.size() > wanted
                ? Math.max(1, worstFirst.remove().counted().documents())
                : 0;
        List<Chosen> kept = new ArrayList<>(worstFirst);
        Set<Key> lacking = new LinkedHashSet<>(terms.sought());
        if (!lacking.isEmpty()) {
            kept.forEach(bucket -> lacking.remove(bucket.counted().key()));
            counts.forEach((number, count) -> {
                if (lacking.remove(source.grouping().keyOf(number))) {
                    kept.add(source.choose(number, count));
                }
                return 1;
            });
        }
        kept.sort(order);
        aggregator.budget.countBuckets(kept.size() + lacking.size());
        long others = counts.sum()
                - kept.stream()
                        .mapToLong(bucket -> bucket.counted().documents())
                        .sum();
        List<Buckets.Bucket> buckets = source.descend(kept, children, docs);
        lacking.forEach(key -> buckets.add(new Buckets.Bucket(key, 0, List.of())));
        return new Buckets(buckets, others, error);
    }

    private static Counts count(Bucketing source, TermsAggregation terms, Matches docs) throws IOException {
        Counts counts = source.count(docs);
        if (terms.filter() != null) {
            Predicate<Key> wanted = source.aggregator().termFilters.of(terms.filter(), source.aggregator().budget);
            counts.retain(bucket -> wanted.test(source.grouping().keyOf(bucket)));
        }
        return counts;
    }
}
