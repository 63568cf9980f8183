package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.Key;
import dev.shardlog.query.model.SearchColumn;
import dev.shardlog.query.queries.TermPattern;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/** The values that a {@code terms} makes buckets for. */
public record TermFilter(@Nullable Choice include, @Nullable Choice exclude) {
    /** Some values. */
    public sealed interface Choice {}

    @WireName("Listed")
    public record Listed(List<Key> keys) implements Choice {}

    @WireName("Matching")
    public record Matching(TermPattern pattern) implements Choice {}

    /** One of several parts, by a hash. */
    @WireName("Share")
    public record Share(int part, int parts) implements Choice {}

    /** Null if it makes them for all. */
    static @Nullable TermFilter parse(SearchColumn column, JsonNode body) {
        TermFilter filter = new TermFilter(
                choiceOf(column, "include", body.get("include")), choiceOf(column, "exclude", body.get("exclude")));
        if (filter.exclude instanceof Share || (filter.include instanceof Share && filter.exclude != null)) {
            throw Failure.invalid("a [partition] goes in [include], and takes no [exclude]");
        }
        return filter.include == null && filter.exclude == null ? null : filter;
    }

    private static @Nullable Choice choiceOf(SearchColumn column, String name, @Nullable JsonNode json) {
        if (json == null) {
            return null;
        }
        if (json.isArray()) {
            return new Listed(json.valueStream()
                    .map(value -> column.parse(
                            column.hasTerms() ? Json.scalar(name, value) : Json.value(name, value, column.type())))
                    .toList());
        }
        if (json.isObject()) {
            Json.allow(name, json, "partition", "num_partitions");
            Share share =
                    new Share(Json.count(json, "partition", Integer.MAX_VALUE), Json.count(json, "num_partitions", 0));
            if (share.part() >= share.parts()) {
                throw Failure.invalid("[" + name + "] needs a [partition] below its [num_partitions]");
            }
            return share;
        }
        if (!column.hasTerms()) {
            throw Failure.invalid("[" + name + "] takes a regular expression only for a keyword; use an array for ["
                    + column.path() + "]");
        }
        return new Matching(TermPattern.regexp(Json.scalar(name, json), Json.object()));
    }
}
