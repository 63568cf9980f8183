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
    /** A round costs about as much as this many buckets. */
    private static final int BUCKETS_PER_ROUND = 256;

    /** If the last bucket that is shown has no more documents here, others that are left out nearly always come into doubt. */
    private static final int FEW_DOCUMENTS = 3;

    private TermsAggregator() {}

    static Bucketing sourceOf(Aggregator aggregator, TermsAggregation terms) {
        SearchColumn column = terms.column();
        return new Bucketing(
                aggregator,
                column,
                terms.missing(),
                column.hasTerms()
                        ? new TermGrouping(
                                aggregator.dictionaries.of(Schema.scoped(aggregator.scope.index(), column.path())),
                                terms.missing(),
                                aggregator.budget::hold)
                        : new NumberGrouping(number -> number, column.isReal(), 0, 1, aggregator.budget),
                new Classing.EachValue());
    }

    static Buckets run(Aggregator aggregator, TermsAggregation terms, List<Aggregation> children, Matches docs)
            throws IOException {
        Bucketing source = sourceOf(aggregator, terms);
        return choose(source, source.count(docs), terms, children, docs);
    }

    /** @param counts of these documents */
    static Buckets choose(
            Bucketing source, Counts counts, TermsAggregation terms, List<Aggregation> children, Matches docs)
            throws IOException {
        Aggregator aggregator = source.aggregator();
        filter(source, terms, counts);
        Counts shown =
                terms.minDocuments() == 0 ? filter(source, terms, source.count(aggregator.everything())) : counts;
        Commonest commonest = !terms.keepsCommonest()
                        || terms.candidates()
                                >= Math.min(counts.sum(), source.grouping().size())
                ? null
                : new Commonest(counts, terms.candidates() + 1);
        int wanted = commonest != null && children.isEmpty() && aggregator.mayChooseCandidates()
                ? candidatesOf(terms, commonest, source.grouping())
                : terms.candidates();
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
        if (commonest == null) {
            shown.forEach(offer);
        } else {
            commonest.visit(
                    wanted + 1,
                    terms.order().stream().noneMatch(level -> level.by() == BucketOrder.By.KEY && level.descending()),
                    source.grouping(),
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

    /**
     * How many buckets are likely to settle the answer, if other partitions are like these. Those whose counts are far below the
     * last that is shown are of no use, and a recount mends a wrong guess. Where all counts are tiny, only all buckets will do.
     */
    private static int candidatesOf(TermsAggregation terms, Commonest commonest, Grouping grouping) {
        if (!terms.canAskForMore() || !terms.sought().isEmpty() || terms.minDocuments() == 0) {
            return terms.candidates();
        }
        int last = commonest.countAt(terms.size() - 1);
        if (last <= FEW_DOCUMENTS
                && commonest.countAt(commonest.size() - 1) == 1
                && commonest.size() <= BUCKETS_PER_ROUND
                && commonest.termBytes(grouping) <= (long) BUCKETS_PER_ROUND * Bucketing.BUCKET_BYTES) {
            return Math.max(terms.candidates(), commonest.size());
        }
        double useless = last * 2.0 / 3 - 3 * Math.sqrt(last);
        int wanted = terms.size();
        while (wanted < terms.candidates() && commonest.countAt(wanted) >= useless) {
            wanted++;
        }
        return wanted;
    }

    private static Counts filter(Bucketing source, TermsAggregation terms, Counts counts) {
        if (terms.filter() != null) {
            Predicate<Key> wanted = source.aggregator().termFilters.of(terms.filter(), source.aggregator().budget);
            counts.retain(bucket -> wanted.test(source.grouping().keyOf(bucket)));
        }
        return counts;
    }
}
