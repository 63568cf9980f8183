package dev.shardlog.query.messages;

import dev.shardlog.documents.values.Json;
import java.util.OptionalLong;
import tools.jackson.databind.JsonNode;

/**
 * An answer in the shape of OpenSearch's REST API: an HTTP status, and a body of JSON in UTF-8.
 *
 * @param lagMillis for a search, the most that it may be out of date
 */
public record JsonReply(int status, byte[] json, OptionalLong lagMillis) {
    public JsonReply(int status, byte[] json) {
        this(status, json, OptionalLong.empty());
    }

    public static JsonReply of(int status, JsonNode body) {
        return new JsonReply(status, Json.write(body));
    }
}
