package dev.shardlog.bench.scenario;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.shardlog.runtime.Failure;
import tools.jackson.databind.JsonNode;

/** Which nodes of a role a fault hits. */
public sealed interface Pick {
    record All() implements Pick {}

    /** The metadata store's leader. */
    record Leader() implements Pick {}

    /** Counts from 0, in the order that the nodes were created. */
    record Index(int index) implements Pick {}

    /** Counts from 0, in the order of the zones' names. */
    record Zone(int index) implements Pick {}

    /** One node that serves this shard now. */
    record Serving(int shard) implements Pick {}

    record Drawn(int count) implements Pick {}

    record SameAs(String event) implements Pick {}

    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Pick read(JsonNode json) {
        String form = json.isObject() && json.size() == 1
                ? json.propertyNames().iterator().next()
                : json.toString();
        JsonNode value = json.path(form);
        int number = value.isInt() ? value.intValue() : -1;
        return switch (form) {
            case "\"all\"" -> new All();
            case "\"leader\"" -> new Leader();
            case String key when key.equals("index") && number >= 0 -> new Index(number);
            case String key when key.equals("zone") && number >= 0 -> new Zone(number);
            case String key when key.equals("shard") && number >= 0 -> new Serving(number);
            case String key when key.equals("random") && number > 0 -> new Drawn(number);
            case String key when key.equals("same_as") && value.isString() -> new SameAs(value.asString());
            default ->
                throw Failure.invalid(json + " is not \"all\", \"leader\", {\"index\": n}, {\"shard\": n},"
                        + " {\"zone\": n}, {\"random\": n} or {\"same_as\": id}");
        };
    }
}
