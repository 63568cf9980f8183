package dev.shardlog.bench.scenario;

import com.fasterxml.jackson.annotation.JsonCreator;
import dev.shardlog.protocol.ShardSet;
import java.util.List;
import java.util.stream.Collectors;
import tools.jackson.databind.JsonNode;

/** Some shards, written as {@code "0-7,12"}, as {@code [2, 99]} or as one number. */
public record Shards(String text) {
    @JsonCreator(mode = JsonCreator.Mode.DELEGATING)
    static Shards read(JsonNode json) {
        return new Shards(
                json.isArray()
                        ? json.valueStream().map(JsonNode::asString).collect(Collectors.joining(","))
                        : json.asString());
    }

    public List<Integer> within(int shards) {
        return ShardSet.parse(text, shards);
    }
}
