package dev.shardlog.search;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.runtime.Failure;
import java.util.Comparator;
import java.util.List;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;
import tools.jackson.databind.util.RawValue;

/** A parsed {@code _search} or {@code _count}, which also merges the indexers' answers into its reply. */
record SearchRequest(Messages.Search search, int from, boolean withTotal) {
    private static final int MAX_WINDOW = 10_000;
    private static final int DEFAULT_COUNT_UP_TO = 10_000;

    static SearchRequest parseSearch(Mapping mapping, JsonNode json) {
        Json.allow("search", json, "query", "from", "size", "_source", "track_total_hits");
        int from = Json.count(json, "from", 0);
        int size = Json.count(json, "size", 10);
        if ((long) from + size > MAX_WINDOW) {
            throw Failure.invalid("[from] + [size] is " + ((long) from + size) + "; the limit is " + MAX_WINDOW);
        }
        if (json.has("_source") && !json.get("_source").isBoolean()) {
            throw Failure.invalid("[_source] filters are not supported; use true or false");
        }
        JsonNode track = json.path("track_total_hits");
        int countUpTo = track.isBoolean()
                ? (track.booleanValue() ? Integer.MAX_VALUE : 0)
                : Json.count(json, "track_total_hits", DEFAULT_COUNT_UP_TO);
        Messages.Search search = new Messages.Search(
                mapping.index(),
                QueryParser.parse(mapping, json),
                size == 0 ? 0 : from + size,
                countUpTo,
                Json.flag(json, "_source", true));
        return new SearchRequest(search, from, !track.isBoolean() || track.booleanValue());
    }

    static SearchRequest parseCount(Mapping mapping, JsonNode json) {
        Json.allow("count", json, "query");
        return counting(mapping.index(), QueryParser.parse(mapping, json));
    }

    static SearchRequest counting(String index, Query query) {
        return new SearchRequest(new Messages.Search(index, query, 0, Integer.MAX_VALUE, false), 0, true);
    }

    static long total(List<Messages.Hits> parts) {
        return parts.stream().mapToLong(Messages.Hits::total).sum();
    }

    /** The {@code hits} of the reply. */
    ObjectNode merge(List<Messages.Hits> parts) {
        ObjectNode hits = Json.object();
        if (withTotal) {
            boolean exact = total(parts) <= search.countUpTo() && parts.stream().allMatch(Messages.Hits::exact);
            hits.putObject("total")
                    .put("value", Math.min(total(parts), search.countUpTo()))
                    .put("relation", exact ? "eq" : "gte");
        }
        List<Messages.Hit> best = parts.stream()
                .flatMap(part -> part.best().stream())
                .sorted(Comparator.comparingDouble(Messages.Hit::score).reversed())
                .limit(search.top())
                .toList();
        hits.put(
                "max_score",
                best.isEmpty() ? null : Float.valueOf(best.getFirst().score()));
        ArrayNode page = hits.putArray("hits");
        for (Messages.Hit hit : best.subList(Math.min(from, best.size()), best.size())) {
            ObjectNode json = page.addObject()
                    .put("_index", search.index())
                    .put("_id", hit.document().id())
                    .put("_score", hit.score());
            if (search.withSource()) {
                putSource(json, hit.document());
            }
        }
        return hits;
    }

    static void putSource(ObjectNode json, Document document) {
        json.putRawValue("_source", new RawValue(new String(document.source(), UTF_8)));
    }
}
