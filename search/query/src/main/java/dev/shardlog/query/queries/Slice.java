package dev.shardlog.query.queries;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import tools.jackson.databind.JsonNode;

/** One of several equal parts of an index, for scrolls that run side by side. */
@WireName("Slice")
public record Slice(int id, int count) implements Query {
    private static final int MAX_SLICES = 1024;

    /** The query's matches within the part that a search's {@code slice} names. */
    public static Query narrow(Query query, JsonNode options) {
        Json.allow("slice", options, "id", "max", "field");
        Unsupported.unlessDefault(options, "field", "_id");
        Slice slice = new Slice(Json.count(options, "id", MAX_SLICES), Json.count(options, "max", 0));
        if (slice.count < 2 || slice.count > MAX_SLICES || slice.id >= slice.count) {
            throw Failure.invalid("[slice] needs a [max] from 2 to " + MAX_SLICES + ", and an [id] below it");
        }
        return new Bool(List.of(query), List.of(slice), List.of(), List.of(), 0);
    }

    /** Of the hashes that order ties. */
    public long leastHash() {
        return startOf(id);
    }

    public long greatestHash() {
        return startOf(id + 1) - 1;
    }

    private long startOf(int part) {
        return Integer.MIN_VALUE + ((long) part << Integer.SIZE) / count;
    }
}
