package dev.shardlog.index.queries;

import dev.shardlog.query.queries.Bool;
import dev.shardlog.query.queries.Boost;
import dev.shardlog.query.queries.ConstantScore;
import dev.shardlog.query.queries.DisMax;
import dev.shardlog.query.queries.Enclosed;
import dev.shardlog.query.queries.Query;
import java.util.List;

/**
 * Leaves out the boosts that OpenSearch drops from a {@code bool}'s filters and exclusions, a {@code constant_score} and a search
 * without scores. Those that stay count toward a {@code min_score} within them, and so decide what matches.
 */
final class DroppedBoosts {
    private DroppedBoosts() {}

    static Query without(Query query) {
        return switch (query) {
            case Boost boosted -> without(boosted.query());
            case ConstantScore constant -> without(constant.query());
            case Bool bool when isLoneFilter(bool) -> without(bool.filter().getFirst());
            // Its filters and exclusions lose theirs when they are translated.
            case Bool bool ->
                new Bool(
                        without(bool.must()),
                        bool.filter(),
                        without(bool.should()),
                        bool.mustNot(),
                        bool.minimumShould());
            // Lucene takes these for a bool.
            case DisMax(List<Query> any, float tieBreaker)
            when any.size() == 1 || tieBreaker == 1 -> new DisMax(without(any), tieBreaker);
            case Enclosed(String path, Query outer) -> new Enclosed(path, without(outer));
            default -> query;
        };
    }

    /** Lucene takes such a query for a {@code constant_score}, which no outer boost enters. */
    static boolean isLoneFilter(Bool bool) {
        return bool.filter().size() == 1
                && bool.must().isEmpty()
                && bool.should().isEmpty()
                && bool.mustNot().isEmpty()
                && bool.minimumShould() <= 0;
    }

    static List<Query> without(List<Query> queries) {
        return queries.stream().map(DroppedBoosts::without).toList();
    }
}
