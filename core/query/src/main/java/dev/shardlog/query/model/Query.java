package dev.shardlog.query.model;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query that has been checked against its index's mapping, so an indexer can run it without one. */
@JsonTypeInfo(use = JsonTypeInfo.Id.NAME)
public sealed interface Query {
    /** The most clauses of one query, counting each word and each spelling that fuzziness finds. */
    int MAX_CLAUSES = 1024;

    /** Whether its hits, or their scores if those are wanted, depend on the rest of the index. */
    default boolean needsStatistics(boolean scored) {
        return switch (this) {
            case Words words -> scored || words.fuzziness() != null;
            case Phrase _, Exact _ -> scored;
            case Fuzzy _ -> true;
            case Bool bool ->
                anyNeeds(bool.must(), scored)
                        || anyNeeds(bool.should(), scored)
                        || anyNeeds(bool.filter(), false)
                        || anyNeeds(bool.mustNot(), false);
            case Best best -> anyNeeds(best.queries(), scored);
            case Boost boost -> boost.query().needsStatistics(scored);
            case Constant constant -> constant.query().needsStatistics(false);
            case All _, None _, Ids _, Terms _, TermRange _, Prefix _, Numbers _, NumberRange _, Exists _ -> false;
        };
    }

    private static boolean anyNeeds(List<Query> queries, boolean scored) {
        return queries.stream().anyMatch(query -> query.needsStatistics(scored));
    }

    /** Where the values of a field can be looked up. */
    enum Access {
        INDEX,
        COLUMN,
        BOTH
    }

    /** A text field, and how much a word counts there. */
    record Weighted(String path, float boost) {}

    /** Every document of the index. */
    @WireName("All")
    record All() implements Query {}

    @WireName("None")
    record None() implements Query {}

    /**
     * Some of the words that analysis finds in the text.
     *
     * @param fields a word may be in any of them, and they are scored as if they were one
     * @param tieBreaker how much a word counts in the fields other than its best
     * @param wordless what to find if the text has no words
     */
    @WireName("Words")
    record Words(
            List<Weighted> fields,
            float tieBreaker,
            Analysis analysis,
            String text,
            boolean all,
            MinimumMatch minimum,
            @Nullable Fuzziness fuzziness,
            Query wordless)
            implements Query {}

    /** The words of the text in their order, give or take {@code slop} moves. */
    @WireName("Phrase")
    record Phrase(String path, Analysis analysis, String text, int slop, Query wordless) implements Query {}

    /** One term, as it is, scored by its rarity. */
    @WireName("Exact")
    record Exact(String path, String term) implements Query {}

    /** The terms that are spelled nearly like this one. */
    @WireName("Fuzzy")
    record Fuzzy(String path, String term, Fuzziness fuzziness) implements Query {}

    @WireName("Ids")
    record Ids(List<String> ids) implements Query {}

    @WireName("Terms")
    record Terms(String path, Access access, List<String> terms) implements Query {}

    @WireName("Prefix")
    record Prefix(String path, Access access, String prefix) implements Query {}

    /** Terms between two others; a null end is open. */
    @WireName("TermRange")
    record TermRange(
            String path,
            Access access,
            @Nullable String from,
            boolean includeFrom,
            @Nullable String to,
            boolean includeTo)
            implements Query {}

    /** Numbers in the form of {@code Values#number}. */
    @WireName("Numbers")
    record Numbers(String path, Access access, long[] values) implements Query {}

    /** Numbers in the form of {@code Values#number}, with both ends included. */
    @WireName("NumberRange")
    record NumberRange(String path, Access access, long from, long to) implements Query {}

    /** Documents with a value in a text field or a column. */
    @WireName("Exists")
    record Exists(String path) implements Query {}

    @WireName("Bool")
    record Bool(List<Query> must, List<Query> filter, List<Query> should, List<Query> mustNot, int minimumShould)
            implements Query {}

    /** Any of the queries, with the score of the best plus a share of the others'. */
    @WireName("Best")
    record Best(List<Query> queries, float tieBreaker) implements Query {}

    /** What the query finds, with a score of 1. */
    @WireName("Constant")
    record Constant(Query query) implements Query {}

    @WireName("Boost")
    record Boost(Query query, float factor) implements Query {}
}
