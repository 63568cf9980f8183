package dev.shardlog.query;

import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The parameters in the URL of a search. Most stand for members of its body, and win over them.
 *
 * @param token the name of the token that asks. Tokens have equal shares of the indexers' time
 */
public record SearchParameters(Map<String, String> values, String token) {
    public static final SearchParameters NONE = new SearchParameters(Map.of(), "");

    public static final List<String> FOR_COUNT = List.of("preference");
    public static final List<String> FOR_SEARCH = List.of(
            "preference",
            "search_type",
            "typed_keys",
            "from",
            "size",
            "sort",
            "track_total_hits",
            "track_scores",
            "version",
            "seq_no_primary_term",
            "_source",
            "_source_includes",
            "_source_excludes");

    public SearchParameters {
        // Every search has the statistics of its whole index, so the two types are one.
        String type = values.getOrDefault("search_type", "query_then_fetch");
        if (!type.equals("query_then_fetch") && !type.equals("dfs_query_then_fetch")) {
            throw Failure.invalid("[search_type] [" + type + "] is not supported");
        }
        if (values.getOrDefault("preference", "").startsWith("_")) {
            throw Failure.invalid(
                    "[preference] [" + values.get("preference") + "] is not supported; use a string of your own");
        }
    }

    public SearchParameters(Map<String, String> values) {
        this(values, "");
    }

    String preference() {
        return values.getOrDefault("preference", "");
    }

    boolean typedKeys() {
        return flag("typed_keys");
    }

    private boolean flag(String name) {
        String text = values.getOrDefault(name, "false");
        return text.isEmpty() || Values.truth(name, text);
    }

    /** Writes the parameters into the body. */
    JsonNode over(JsonNode body) {
        Json.members("search", body);
        ObjectNode json = (ObjectNode) body;
        new TreeMap<>(values).forEach((name, text) -> {
            switch (name) {
                case "from", "size" -> json.put(name, text);
                case "track_scores", "version", "seq_no_primary_term" -> json.put(name, flag(name));
                case "track_total_hits", "_source" -> {
                    if (text.matches("true|false|")) {
                        json.put(name, flag(name));
                    } else if (name.equals("_source")) {
                        putPatterns(json, "includes", text);
                    } else {
                        json.put(name, text);
                    }
                }
                case "_source_includes", "_source_excludes" -> {
                    if (!"false".equals(values.get("_source"))) {
                        putPatterns(json, name.substring("_source_".length()), text);
                    }
                }
                case "sort" -> putSort(json, text);
                default -> {}
            }
        });
        return json;
    }

    private static void putPatterns(ObjectNode json, String kind, String list) {
        ObjectNode filter = json.get("_source") instanceof ObjectNode given ? given : json.putObject("_source");
        Stream.of(list.split(",", -1)).forEach(filter.putArray(kind)::add);
    }

    /** As in OpenSearch, these levels follow those of the body. */
    private static void putSort(ObjectNode json, String list) {
        List<JsonNode> before = Json.elements(json.path("sort"));
        ArrayNode levels = json.putArray("sort").addAll(before);
        for (String level : list.split(",", -1)) {
            int colon = level.lastIndexOf(':');
            if (colon < 0) {
                levels.add(level);
            } else {
                levels.addObject().put(level.substring(0, colon), level.substring(colon + 1));
            }
        }
    }
}
