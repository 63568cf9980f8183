package dev.shardlog.gateway.documents;

import static java.util.Objects.requireNonNull;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.gateway.log.AppendRequest;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import tools.jackson.core.JsonParser;
import tools.jackson.core.JsonToken;

/** A page of a scroll, read back from its answer. Each source keeps its bytes. */
record ScrollPage(String scrollId, long total, List<ByQuery.Hit> hits) {
    static ScrollPage read(byte[] json) {
        Map<String, String> fields = new HashMap<>();
        List<ByQuery.Hit> hits = new ArrayList<>();
        try (JsonParser parser = ApiJson.MAPPER.createParser(json)) {
            for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
                if (token == JsonToken.START_OBJECT
                        && parser.streamReadContext().getParent().inArray()) {
                    hits.add(hit(json, parser));
                } else if (token.isScalarValue()) {
                    fields.put(parser.currentName(), parser.getString());
                }
            }
        }
        return new ScrollPage(
                requireNonNull(fields.get("_scroll_id")), Long.parseLong(requireNonNull(fields.get("value"))), hits);
    }

    private static ByQuery.Hit hit(byte[] json, JsonParser parser) {
        Map<String, String> fields = new HashMap<>();
        byte[] source = {};
        for (String name = parser.nextName(); name != null; name = parser.nextName()) {
            if (parser.nextToken().isScalarValue()) {
                fields.put(name, parser.getString());
            } else if (name.equals("_source")) {
                source = requireNonNull(AppendRequest.doc(json, parser));
            } else {
                parser.skipChildren();
            }
        }
        return new ByQuery.Hit(fields, source);
    }
}
