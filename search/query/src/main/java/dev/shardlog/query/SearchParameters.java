package dev.shardlog.query;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.HiddenFields;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Values;
import dev.shardlog.query.hits.HitDetails;
import dev.shardlog.query.model.TimeSpan;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The parameters in the URL of a search. Most stand for members of its body, and win over them.
 *
 * @param token the name of the token that asks. Tokens have equal shares of the indexers' time
 * @param seesHidden whether it may ask for {@link HiddenFields}
 */
public record SearchParameters(Map<String, String> values, String token, boolean seesHidden) {
    /** How a list of indexes is resolved, and where it is searched. No index here is closed, hidden or throttled. */
    public static final List<String> FOR_INDEXES =
            List.of("preference", "ignore_unavailable", "allow_no_indices", "expand_wildcards", "ignore_throttled");

    /** Those, and how old an answer may be. */
    static final List<String> FOR_REPLICAS = joined(FOR_INDEXES, "max_staleness");

    static final List<String> FOR_FOLLOW_UP = joined(FOR_REPLICAS, "rest_total_hits_as_int");

    /** Those after the first four tune how OpenSearch works, and change no answer. */
    public static final List<String> FOR_ANY_SEARCH = joined(
            FOR_REPLICAS,
            "search_type",
            "typed_keys",
            "rest_total_hits_as_int",
            "allow_partial_search_results",
            "batched_reduce_size",
            "ccs_minimize_roundtrips",
            "max_concurrent_searches",
            "max_concurrent_shard_requests",
            "pre_filter_shard_size",
            "request_cache");

    /** These make a {@code query_string}. */
    private static final String[] OF_QUERY = {"q", "df", "default_operator", "analyzer", "analyze_wildcard", "lenient"};

    public static final List<String> FOR_COUNT = joined(FOR_REPLICAS, OF_QUERY);
    public static final List<String> FOR_SEARCH = joined(
            joined(FOR_ANY_SEARCH, OF_QUERY),
            "explain",
            "stored_fields",
            "docvalue_fields",
            "scroll",
            "timeout",
            "stats",
            "terminate_after",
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

    public static final SearchParameters NONE = new SearchParameters(Map.of(), "");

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
        for (String name : List.of("allow_no_indices", "allow_partial_search_results")) {
            if (!values.getOrDefault(name, "").isEmpty()) {
                var _ = Values.truth(name, values.getOrDefault(name, ""));
            }
        }
        for (String name : OF_QUERY) {
            if (values.containsKey(name) && !values.containsKey("q")) {
                throw Failure.invalid("the parameter [" + name + "] needs [q]");
            }
        }
        String wildcards = values.get("expand_wildcards");
        if (wildcards != null && !wildcards.matches("(closed,|hidden,)*+(open|all)(,open|,all|,closed|,hidden)*+")) {
            throw Failure.invalid("[expand_wildcards] [" + wildcards + "] is not supported; every index is open");
        }
    }

    public SearchParameters(Map<String, String> values, Principal caller) {
        this(values, caller.name(), HiddenFields.areOpenTo(caller));
    }

    public SearchParameters(Map<String, String> values, String token) {
        this(values, token, false);
    }

    public SearchParameters(Map<String, String> values) {
        this(values, "");
    }

    private static List<String> joined(List<String> some, String... more) {
        return Stream.concat(some.stream(), Stream.of(more)).toList();
    }

    /** The indexes that a list of names, aliases and patterns stands for. */
    CompletableFuture<List<Mapping>> resolve(Access access, ClusterState state, String names) {
        CompletableFuture<List<Mapping>> found = !flag("ignore_unavailable")
                ? access.names.resolveAll(state, names, token)
                : access.names
                        .run(state, names, token, () -> Names.indexes(state, names))
                        .thenApply(all -> access.mappings.requireAll(
                                state,
                                all.stream()
                                        .filter(name -> Names.isIndex(state, name))
                                        .toList()));
        return !"false".equals(values.get("allow_no_indices"))
                ? found
                : found.thenApply(indexes -> {
                    if (indexes.isEmpty()) {
                        throw Names.noSuchIndex(names);
                    }
                    return indexes;
                });
    }

    /** Whether {@link #resolve} gives just the indexes that the list names. */
    boolean resolvesPlainly() {
        return !values.containsKey("ignore_unavailable") && !values.containsKey("allow_no_indices");
    }

    /** Without those that stand for members of the body. */
    SearchParameters forReply() {
        return only(FOR_ANY_SEARCH);
    }

    SearchParameters only(List<String> names) {
        Map<String, String> kept = new TreeMap<>(values);
        kept.keySet().retainAll(names);
        return new SearchParameters(kept, token, seesHidden);
    }

    boolean allowsPartialResults() {
        return !"false".equals(values.get("allow_partial_search_results"));
    }

    boolean totalAsNumber() {
        return flag("rest_total_hits_as_int");
    }

    long maxStalenessMillis() {
        String text = values.get("max_staleness");
        return text == null ? Long.MAX_VALUE : TimeSpan.millis("max_staleness", text);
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
    ObjectNode over(JsonNode body) {
        Json.members("search", body);
        if (!seesHidden && Json.flag(body, HitDetails.WHOLE_SOURCE, false)) {
            throw HiddenFields.refusal("[" + HitDetails.WHOLE_SOURCE + "]");
        }
        ObjectNode json = (ObjectNode) body;
        new TreeMap<>(values).forEach((name, text) -> {
            switch (name) {
                case "from", "size", "timeout", "terminate_after" -> json.put(name, text);
                case "q" -> putQuery(json.putObject("query").putObject("query_string"));
                case "stored_fields", "docvalue_fields" ->
                    Stream.of(text.split(",", -1)).forEach(json.putArray(name)::add);
                case "explain", "track_scores", "version", "seq_no_primary_term" -> json.put(name, flag(name));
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

    private void putQuery(ObjectNode options) {
        Stream.of(OF_QUERY)
                .filter(values::containsKey)
                .forEach(name -> options.put(
                        name.equals("q") ? "query" : name.equals("df") ? "default_field" : name, values.get(name)));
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
