package dev.shardlog.search;

import com.fasterxml.jackson.annotation.JsonTypeInfo;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A query that has been checked against its index's mapping, so an indexer can run it without one. */
@JsonTypeInfo(use = JsonTypeInfo.Id.SIMPLE_NAME)
public sealed interface Query {
    /** Every document of the index. */
    record All() implements Query {}

    record None() implements Query {}

    /** Any or all of the words that analysis finds in the text. */
    record Words(String path, String text, boolean all) implements Query {}

    /** One term, as it is. */
    record Exact(String path, String term) implements Query {}

    record Id(String id) implements Query {}

    /** Terms between two others; a null end is open. */
    record TermRange(
            String path,
            @Nullable String from,
            boolean includeFrom,
            @Nullable String to,
            boolean includeTo) implements Query {}

    /** Numbers in the form of {@link Values#number}, with both ends included. */
    record NumberRange(String path, long from, long to, boolean docValues) implements Query {}

    record Bool(List<Query> must, List<Query> filter, List<Query> should, List<Query> mustNot, int minimumShould)
            implements Query {}

    record Boost(Query query, float factor) implements Query {}
}
