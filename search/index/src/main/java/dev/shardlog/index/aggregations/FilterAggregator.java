package dev.shardlog.index.aggregations;

import static java.util.Objects.requireNonNull;

import dev.shardlog.index.matching.Clause;
import dev.shardlog.index.matching.Matcher;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.FilterAggregation;
import dev.shardlog.query.aggregations.FiltersAggregation;
import dev.shardlog.query.model.Key;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.apache.lucene.util.FixedBitSet;

/** Computes the {@code filter}s of one index. */
final class FilterAggregator {
    private final Matches root;

    /** By slot, and by the place of the segment. */
    private final Map<Integer, FixedBitSet[]> filters = new HashMap<>();

    private final Window window = new Window();

    /** @param root every document that it will be asked about */
    FilterAggregator(Matches root) {
        this.root = root;
    }

    Buckets run(Aggregator aggregator, FilterAggregation filter, List<Aggregation> children, Matches docs)
            throws IOException {
        Matches passed = filter(aggregator, filter.slot(), docs);
        aggregator.budget.countBuckets(1);
        return Buckets.of(List.of(aggregator.finish(Key.of(0), passed.count(), children, passed)));
    }

    Buckets run(Aggregator aggregator, FiltersAggregation several, List<Aggregation> children, Matches docs)
            throws IOException {
        aggregator.budget.countBuckets(several.slots().size());
        List<Buckets.Bucket> buckets = new ArrayList<>();
        for (int slot : several.slots()) {
            long heldBefore = aggregator.budget.heldBytes();
            Matches passed = filter(aggregator, slot, docs);
            buckets.add(aggregator.finish(Key.of(buckets.size()), passed.count(), children, passed));
            aggregator.budget.hold(heldBefore - aggregator.budget.heldBytes());
        }
        return Buckets.of(buckets);
    }

    private Matches filter(Aggregator aggregator, int slot, Matches docs) throws IOException {
        FixedBitSet[] passing = filters.get(slot);
        if (passing == null) {
            passing = passing(
                    aggregator,
                    aggregator.translator.translate(aggregator.scope.filters().get(slot), false));
            filters.put(slot, passing);
        }
        aggregator.budget.spend(docs.count());
        Matches passed = new Matches(aggregator.budget::hold);
        for (Matches.Part part : docs.parts()) {
            for (Matches.Run run : part.runs()) {
                run.into(window).retain(passing[part.segment().place()]);
                passed.add(part.segment(), window);
            }
        }
        return passed;
    }

    /** A filter is run once, on all the matches, however many buckets it is within. */
    private FixedBitSet[] passing(Aggregator aggregator, Clause filter) throws IOException {
        FixedBitSet[] passing = new FixedBitSet[aggregator.segments.size()];
        aggregator.budget.spend(root.count());
        for (Matches.Part part : root.parts()) {
            aggregator.budget.borrow(part.segment().maxDoc() / Byte.SIZE);
            FixedBitSet passes = new FixedBitSet(part.segment().maxDoc());
            passing[part.segment().place()] = passes;
            Matcher matcher = filter.open(part.segment());
            for (Matches.Run run : matcher == null ? List.<Matches.Run>of() : part.runs()) {
                requireNonNull(matcher).retain(run.into(window));
                System.arraycopy(window.words(), 0, passes.getBits(), run.base() / Long.SIZE, window.wordCount());
            }
        }
        return passing;
    }
}
