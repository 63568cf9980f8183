package dev.shardlog.index.aggregations;

import dev.shardlog.index.matching.Join;
import dev.shardlog.index.matching.SearchedSegment;
import dev.shardlog.index.matching.Stretches;
import dev.shardlog.index.matching.Window;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.aggregations.Buckets;
import dev.shardlog.query.aggregations.NestedAggregation;
import dev.shardlog.query.model.Key;
import java.io.IOException;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongConsumer;

/** Computes the {@code nested} and {@code reverse_nested} aggregations that start from one path of one index. */
final class NestedAggregator {
    private final Matches root;
    /** By the path that they aggregate. */
    private final Map<String, Across> others = new HashMap<>();

    private final Window window = new Window();
    private final Window scratch = new Window();

    /** @param root all that the root leads to */
    private record Across(Aggregator aggregator, Matches root) {}

    /** @param root every document that it will be asked about */
    NestedAggregator(Matches root) {
        this.root = root;
    }

    Buckets run(Aggregator aggregator, NestedAggregation nested, List<Aggregation> children, Matches docs)
            throws IOException {
        Across across = others.get(nested.path());
        if (across == null) {
            Matches all = cross(aggregator, nested, root, aggregator.budget::borrow);
            across = new Across(aggregator.at(nested.path(), all), all);
            others.put(nested.path(), across);
        }
        Matches within = docs.equals(root) ? across.root() : cross(aggregator, nested, docs, aggregator.budget::hold);
        aggregator.budget.countBuckets(1);
        return Buckets.of(List.of(across.aggregator().finish(Key.of(0), within.count(), children, within)));
    }

    private Matches cross(Aggregator aggregator, NestedAggregation nested, Matches docs, LongConsumer memory)
            throws IOException {
        String index = aggregator.scope.index();
        Matches found = new Matches(memory);
        for (Matches.Part part : docs.parts()) {
            if (part.segment().path().equals(nested.path())) {
                return docs;
            }
            Join join = nested.reverse()
                    ? Join.above(part.segment(), index, nested.path())
                    : Join.of(part.segment(), index, nested.path());
            if (join != null) {
                SearchedSegment other = nested.reverse() ? join.parents() : join.children();
                Stretches stretches = new Stretches(window, other.maxDoc(), some -> found.add(other, some));
                for (Matches.Run run : part.runs()) {
                    run.list(scratch, (listed, count) -> stretches.addAcross(join, !nested.reverse(), listed, count));
                }
                stretches.flush();
            }
        }
        aggregator.budget.spend(docs.count() + found.count());
        return found;
    }
}
