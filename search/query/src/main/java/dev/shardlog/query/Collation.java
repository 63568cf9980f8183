package dev.shardlog.query;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.suggest.Collate;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Finds which corrections have hits, by one search that counts the {@link Collate} query of each, and leaves out or marks the others. */
final class Collation implements FollowUp {
    private final JsonNode reply;
    private final Map<String, Collate> collates;
    private final SearchMemory.Reservation memory;

    /** @param collates by the names that their suggestions have in the reply */
    Collation(JsonReply first, Map<String, Collate> collates, SearchMemory.Reservation memory) {
        memory.add(SearchMemory.parsedBytes(first.json()));
        this.reply = Json.read(first.json());
        this.collates = collates;
        this.memory = memory;
    }

    /** A phrase has one entry, unless no index was searched. */
    private JsonNode optionsOf(String name) {
        return reply.path("suggest").path(name).path(0).path("options");
    }

    @Override
    public byte[] search() {
        ObjectNode filters = Json.object();
        collates.forEach((name, collate) -> optionsOf(name)
                .forEach(option -> filters.set(
                        String.valueOf(filters.size()),
                        collate.queryFor(option.get("text").asString(), memory))));
        ObjectNode search = Json.object().put("size", 0).put("track_total_hits", false);
        if (!filters.isEmpty()) {
            search.withObject("/aggs/found/filters").set("filters", filters);
        }
        return Json.writeAsSpelled(search);
    }

    @Override
    public JsonReply join(JsonReply second) {
        JsonNode buckets = Json.read(second.json()).at("/aggregations/found/buckets");
        int place = 0;
        for (Map.Entry<String, Collate> named : collates.entrySet()) {
            Collate collate = named.getValue();
            if (optionsOf(named.getKey()) instanceof ArrayNode options) {
                List<JsonNode> kept = new ArrayList<>();
                for (JsonNode option : options) {
                    boolean found = buckets.path(String.valueOf(place++))
                                    .path("doc_count")
                                    .asLong(0)
                            > 0;
                    if (kept.size() < collate.size() && (found || collate.prunes())) {
                        kept.add(collate.prunes() ? ((ObjectNode) option).put("collate_match", found) : option);
                    }
                }
                options.removeAll().addAll(kept);
            }
        }
        return new JsonReply(200, Json.writeAsSpelled(reply));
    }
}
