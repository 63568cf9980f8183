package dev.shardlog.query.messages;

import dev.shardlog.documents.values.Json;
import tools.jackson.databind.JsonNode;

/** An answer in the shape of OpenSearch's REST API: an HTTP status, and a body of JSON in UTF-8. */
public record JsonReply(int status, byte[] json) {
    public static JsonReply of(int status, JsonNode body) {
        return new JsonReply(status, Json.write(body));
    }
}
