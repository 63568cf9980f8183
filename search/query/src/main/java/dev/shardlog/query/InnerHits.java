package dev.shardlog.query;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.hits.HitDetails;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.SearchPlan;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Adds the {@code inner_hits} of a {@code collapse} to a reply. As in OpenSearch, a second search finds them, once the groups are known. */
final class InnerHits implements FollowUp {
    private final JsonNode request;
    private final JsonNode reply;
    private final String field;
    private final List<JsonNode> lists;
    private final boolean totalAsNumber;
    private final SearchMemory.Reservation memory;

    InnerHits(JsonNode request, JsonReply collapsed, boolean totalAsNumber, SearchMemory.Reservation memory) {
        memory.add(SearchMemory.parsedBytes(collapsed.json()));
        this.request = request;
        this.totalAsNumber = totalAsNumber;
        this.memory = memory;
        this.reply = Json.read(collapsed.json());
        this.field = request.at("/collapse/field").asString();
        this.lists = Json.elements(request.at("/collapse/inner_hits"));
    }

    /** The second search: a bucket for each group, with a {@code top_hits} for each list. */
    @Override
    public byte[] search() {
        ObjectNode topHits = Json.object();
        for (JsonNode list : lists) {
            Json.memberName("name", list.path("name"));
            ObjectNode options = topHits.putObject("list" + topHits.size())
                    .putObject("top_hits")
                    .put("track_scores", list.path("sort").toString().contains("\"_score\""))
                    .setAll((ObjectNode) list)
                    .remove(List.of("name", "ignore_unmapped"));
            if (onlyCounts(list)) {
                options.put("size", 1);
            }
        }
        List<JsonNode> groups =
                reply.at("/hits/hits").valueStream().map(this::groupOf).toList();
        ArrayNode values = topHits.arrayNode()
                .addAll(groups.stream().filter(group -> !group.isMissingNode()).toList());
        ObjectNode search = Json.object().put("size", 0).put(SearchPlan.WRAPS, true);
        Stream.of("indices_boost", HitDetails.WHOLE_SOURCE)
                .filter(request::has)
                .forEach(name -> search.set(name, request.get(name)));
        ObjectNode query = search.putObject("query").putObject("bool");
        query.putArray("must").addAll(Json.elements(request.path("query")));
        ArrayNode any = query.putArray("filter")
                .addAll(Json.elements(request.path("post_filter")))
                .addObject()
                .putObject("bool")
                .putArray("should");
        any.addObject().putObject("terms").set(field, values);
        if (values.size() < groups.size()) {
            any.addObject().withObject("/bool/must_not/exists").put("field", field);
        }
        search.withObject("/aggs/groups")
                .set("aggs", topHits)
                .putObject("terms")
                .put("field", field)
                .put("size", values.size() + 1)
                .set("include", values);
        search.withObject("/aggs/none")
                .set("aggs", topHits)
                .putObject("missing")
                .put("field", field);
        return Json.writeAsSpelled(search);
    }

    @Override
    public JsonReply join(JsonReply second) {
        memory.add(SearchMemory.parsedBytes(second.json()));
        JsonNode found = Json.read(second.json()).path("aggregations");
        Map<JsonNode, JsonNode> buckets = new HashMap<>();
        found.at("/groups/buckets").forEach(bucket -> buckets.put(bucket.get("key"), bucket));
        for (JsonNode hit : reply.at("/hits/hits")) {
            JsonNode bucket = groupOf(hit).isMissingNode() ? found.get("none") : buckets.get(groupOf(hit));
            for (int i = 0; i < lists.size(); i++) {
                // A group has no bucket if its documents have changed between the two searches.
                JsonNode list = bucket == null
                        ? withoutHits(0)
                        : onlyCounts(lists.get(i))
                                ? withoutHits(bucket.get("doc_count").longValue())
                                : bucket.get("list" + i);
                hit.withObjectProperty("inner_hits")
                        .set(lists.get(i).get("name").asString(), list);
            }
        }
        return new JsonReply(200, Json.writeAsSpelled(reply));
    }

    private JsonNode groupOf(JsonNode hit) {
        return hit.path("fields").path(field).path(0);
    }

    /** A {@code top_hits} cannot. */
    private static boolean onlyCounts(JsonNode list) {
        return Json.count(list, "size", 1) == 0;
    }

    private JsonNode withoutHits(long total) {
        ObjectNode list = Json.object();
        if (totalAsNumber) {
            list.putObject("hits").put("total", total);
        } else {
            list.withObject("/hits/total").put("value", total).put("relation", "eq");
        }
        list.withObjectProperty("hits").putNull("max_score").putArray("hits");
        return list;
    }
}
