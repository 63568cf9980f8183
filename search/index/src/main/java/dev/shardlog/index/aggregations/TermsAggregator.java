package dev.shardlog.index.aggregations;

import dev.shardlog.index.aggregations.Bucketing.Chosen;
import dev.shardlog.index.store.Schema;
import dev.shardlog.query.aggregations.Aggregation;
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

    /** @param error the most documents of a bucket that was left out, but at least 1; or 0 if none was */
    private record Choice(List<Chosen> kept, long error) {}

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
                        : new NumberGrouping(
                                number -> number, number -> number, column.isReal(), 0, 1, aggregator.budget),
                new Classing.EachValue());
    }

    static Buckets run(Aggregator aggregator, TermsAggregation terms, List<Aggregation> children, Matches docs)
            throws IOException {
        Bucketing source = sourceOf(aggregator, terms);
        Counts counts = source.count(docs);
        Buckets chosen = choose(source, counts, terms, children, docs);
        counts.release();
        return chosen;
    }

    /** @param counts of these documents */
    static Buckets choose(
            Bucketing source, Counts counts, TermsAggregation terms, List<Aggregation> children, Matches docs)
            throws IOException {
        Aggregator aggregator = source.aggregator();
        filter(source, terms, counts);
        Counts shown =
                terms.minDocuments() == 0 ? filter(source, terms, source.count(aggregator.everything())) : counts;
        Choice choice = terms.keepsCommonest() ? commonestOf(source, counts, terms, children.isEmpty()) : null;
        if (choice == null || (choice.error() == 0 && terms.minDocuments() == 0)) {
            choice = firstOf(source, counts, shown, terms);
        }

        List<Chosen> kept = choice.kept();
        Set<Key> lacking = new LinkedHashSet<>(terms.sought());
        if (!lacking.isEmpty()) {
            kept.forEach(bucket -> lacking.remove(bucket.counted().key()));
            for (Key key : List.copyOf(lacking)) {
                int number = source.grouping().bucketOf(key);
                if (number >= 0 && counts.of(number) > 0) {
                    kept.add(source.choose(number, counts.of(number)));
                    lacking.remove(key);
                }
            }
            kept.sort(orderOf(terms));
        }
        // The spare buckets of a flat facet are never shown, so only their bytes count.
        boolean spares = children.isEmpty() && aggregator.enclosing == 0 && terms.keepsCommonest();
        aggregator.budget.countBuckets(spares ? Math.min(kept.size(), terms.size()) : kept.size() + lacking.size());
        long others = counts.sum();
        for (Chosen bucket : kept) {
            others -= bucket.counted().documents();
        }
        List<Buckets.Bucket> buckets = source.descend(kept, children, docs);
        lacking.forEach(key -> buckets.add(new Buckets.Bucket(key, 0, List.of())));
        return new Buckets(buckets, others, choice.error());
    }

    private static Comparator<Chosen> orderOf(TermsAggregation terms) {
        return Comparator.comparing(Chosen::counted, terms.roughOrder());
    }

    /** For any order. */
    private static Choice firstOf(Bucketing source, Counts counts, Counts shown, TermsAggregation terms) {
        int wanted = terms.candidates();
        Comparator<Chosen> order = orderOf(terms);
        // One more than is wanted tells how many documents those left out can have.
        PriorityQueue<Chosen> worstFirst = new PriorityQueue<>(order.reversed());
        shown.forEach((number, anywhere) -> {
            Chosen bucket = source.choose(number, counts.of(number));
            if (worstFirst.size() <= wanted) {
                worstFirst.add(bucket);
            } else if (order.compare(bucket, worstFirst.element()) < 0) {
                worstFirst.remove();
                worstFirst.add(bucket);
            }
            return 1;
        });
        // A term with no documents may still be shown, so leaving one out is an error too.
        long error = worstFirst.size() > wanted
                ? Math.max(1, worstFirst.remove().counted().documents())
                : 0;
        List<Chosen> kept = new ArrayList<>(worstFirst);
        kept.sort(order);
        return new Choice(kept, error);
    }

    /** Of those that have documents. */
    private static Choice commonestOf(Bucketing source, Counts counts, TermsAggregation terms, boolean childless) {
        Grouping grouping = source.grouping();
        Commonest commonest =
                new Commonest(counts, (int) Math.min(terms.candidates(), Math.min(counts.sum(), grouping.size())) + 1);
        int wanted = childless && source.aggregator().mayChooseCandidates()
                ? candidatesOf(terms, commonest, grouping, source.aggregator().mayReturnFewer())
                : terms.candidates();
        List<Chosen> kept = new ArrayList<>();
        for (int number : commonest.first(wanted, grouping, terms.breaksTiesByGreatestKey())) {
            kept.add(source.choose(number, commonest.countAt(kept.size())));
        }
        return new Choice(kept, commonest.countAt(wanted));
    }

    /**
     * How many buckets are likely to settle the answer, if other partitions are like these. Those whose counts are far below the
     * last that is shown are of no use, and a recount mends a wrong guess. Where all counts are tiny, only all buckets will do.
     */
    private static int candidatesOf(
            TermsAggregation terms, Commonest commonest, Grouping grouping, boolean mayBeFewer) {
        if (!terms.canAskForMore() || !terms.sought().isEmpty() || terms.minDocuments() == 0) {
            return terms.candidates();
        }
        int last = commonest.countAt(terms.size() - 1);
        if (last <= FEW_DOCUMENTS
                && commonest.size() > terms.candidates()
                && commonest.countAt(commonest.size() - 1) == 1
                && commonest.size() <= BUCKETS_PER_ROUND
                && commonest.termBytes(grouping) <= (long) BUCKETS_PER_ROUND * Bucketing.BUCKET_BYTES) {
            return commonest.size();
        }
        double useless = last * 2.0 / 3 - 3 * Math.sqrt(last);
        int wanted = mayBeFewer ? terms.size() : terms.candidates();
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
