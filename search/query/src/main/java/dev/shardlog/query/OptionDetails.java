package dev.shardlog.query;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.hits.HitDetails;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.plan.SearchPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Gives a completion's options what the request asks of its hits, such as highlights, fields and inner hits. */
final class OptionDetails implements FollowUp {
    private static final List<String> ASKED = Stream.concat(
                    HitDetails.KEYS.stream(), Stream.of(HitDetails.WHOLE_SOURCE, "version", "seq_no_primary_term"))
            .toList();

    private final JsonNode request;
    private final JsonNode reply;
    private final List<JsonNode> options;
    private final int indexes;
    private final SearchMemory.Reservation memory;

    OptionDetails(JsonNode request, JsonReply first, int indexes, SearchMemory.Reservation memory) {
        memory.add(SearchMemory.parsedBytes(first.json()));
        this.request = request;
        this.indexes = indexes;
        this.memory = memory;
        this.reply = Json.read(first.json());
        this.options = reply.path("suggest")
                .valueStream()
                .flatMap(JsonNode::valueStream)
                .flatMap(entry -> entry.path("options").valueStream())
                .filter(option -> option.has("_id"))
                .toList();
    }

    static boolean isNeededFor(SearchRequest request) {
        Search search = request.search();
        return request.suggestions() != null
                && request.suggestions().completes()
                && (search.fetch().withVersion()
                        || search.fetch().withSeqNo()
                        || search.scopes().stream()
                                .anyMatch(scope -> !scope.details().isEmpty()
                                        && scope.details().getFirst().addsMembers()));
    }

    /** Reads its {@link #search}. Every index may have each id, so the limits on suggestions bound its size, and not that on pages. */
    static SearchRequest parse(List<Mapping> mappings, JsonNode json, long nowMillis, SearchMemory.Reservation memory) {
        int size = Json.count(json, "size", 0);
        SearchRequest read = SearchRequest.parse(
                mappings, Json.object().setAll((ObjectNode) json).without("size"), nowMillis, memory);
        return new SearchRequest(read.search().withTop(size, 0, size), read.names(), null, null, read.finish());
    }

    /** It finds the options' documents, whether or not the request's queries match them. */
    @Override
    public byte[] search() {
        List<JsonNode> ids =
                options.stream().map(option -> option.get("_id")).distinct().toList();
        ObjectNode search =
                Json.object().setAll((ObjectNode) request).retain(ASKED).put(SearchPlan.WRAPS, true);
        for (String name : List.of("query", "post_filter")) {
            ObjectNode bool = search.putObject(name).putObject("bool");
            bool.putArray("should").addAll(Json.elements(request.path(name)));
            bool.withObject("/filter/ids").putArray("values").addAll(ids);
        }
        if (request.has("collapse")) {
            search.putArray("docvalue_fields")
                    .addAll(Stream.concat(
                                    Json.elements(request.path("docvalue_fields")).stream(),
                                    Stream.of(request.at("/collapse/field")))
                            .distinct()
                            .toList());
        }
        return Json.writeAsSpelled(search.put("size", ids.size() * indexes).put("_source", false));
    }

    @Override
    public JsonReply join(JsonReply second) {
        memory.add(SearchMemory.parsedBytes(second.json()));
        Map<List<JsonNode>, ObjectNode> hits = new HashMap<>();
        Json.read(second.json())
                .at("/hits/hits")
                .forEach(hit -> hits.put(nameOf(hit), ((ObjectNode) hit).without("_score")));
        for (JsonNode option : options) {
            // A document may have been deleted between the two searches.
            ObjectNode hit = hits.get(nameOf(option));
            if (hit != null) {
                memory.add(Json.write(hit).length);
                ((ObjectNode) option).setAll(hit);
            }
        }
        return new JsonReply(200, Json.writeAsSpelled(reply));
    }

    private static List<JsonNode> nameOf(JsonNode hit) {
        return List.of(hit.path("_index"), hit.path("_id"));
    }
}
