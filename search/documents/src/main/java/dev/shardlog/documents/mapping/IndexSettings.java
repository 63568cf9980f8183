package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.values.Json;
import dev.shardlog.documents.values.Unsupported;
import dev.shardlog.runtime.Failure;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** An index's settings in their flat form: each key starts with {@code index.}, and each value is a string or a list of strings. */
public final class IndexSettings {
    private static final String PREFIX = "index.";
    private static final int MOST_KEY_CHARS = 256;
    private static final int MOST_KEY_PARTS = 8;
    private static final int MOST_KEYS = 4096;

    /** Apart from {@code analysis} and {@code ignore_malformed}, these tune how OpenSearch stores and protects an index, and change no answer. */
    private static final Pattern KEPT = Pattern.compile("""
            analysis\\..+ | number_of_(shards|replicas|routing_shards) | auto_expand_replicas | refresh_interval | codec | priority
            | max_[a-z_]+ | mapping\\.([a-z_]+\\.limit|ignore_malformed) | highlight\\.max_analyzed_offset | analyze\\.max_token_count | replication\\.type
            | (translog|merge|store|unassigned|soft_deletes|routing\\.(allocation|rebalance)|(search|indexing)\\.slowlog|search\\.idle)\\..+
            | requests\\.cache\\.enable | queries\\.cache\\.enabled | write\\.wait_for_active_shards | load_fixed_bitset_filters_eagerly
            """, Pattern.COMMENTS);

    /** These would change answers, so each is taken only with the value that does not. */
    private static final Pattern USUAL = Pattern.compile("""
            (blocks\\.[a-z_]+|hidden|knn)=false | mapping\\.coerce=true | (default|final)_pipeline=_none
            | gc_deletes=(60s|1m) | query\\.default_field=\\* | similarity\\.default\\.(type=BM25|k1=1\\.2|b=0\\.75)
            """, Pattern.COMMENTS);

    /** These describe the index that the settings were copied from. */
    private static final Pattern COPIED = Pattern.compile("provided_name|uuid|creation_date|version\\.[a-z]+");

    private IndexSettings() {}

    /** The settings after a request, which may nest its keys or leave out {@code index}. A null removes a setting, or a group. */
    static ObjectNode changed(ObjectNode before, JsonNode request) {
        NavigableMap<String, JsonNode> all = new TreeMap<>();
        before.forEachEntry(all::put);
        Json.members("settings", request).forEach(member -> set(member.getKey(), member.getValue(), all));
        return Json.object().setAll(all);
    }

    private static void set(String given, JsonNode value, NavigableMap<String, JsonNode> all) {
        // The limits leave out the prefix, so that what passed them passes again in its stored form.
        String name = given.startsWith(PREFIX) ? given.substring(PREFIX.length()) : given;
        if (name.length() > MOST_KEY_CHARS || name.split("\\.", -1).length > MOST_KEY_PARTS || all.size() > MOST_KEYS) {
            throw Failure.invalid("an index may have " + MOST_KEYS + " settings, whose names have " + MOST_KEY_CHARS
                    + " characters in " + MOST_KEY_PARTS + " parts");
        }
        if (value.isObject()) {
            value.forEachEntry((part, inner) -> set(given + "." + part, inner, all));
        } else if (value.isNull()) {
            all.remove(PREFIX + name);
            all.subMap(PREFIX + name + ".", PREFIX + name + "/").clear();
        } else if (!COPIED.matcher(name).matches()) {
            List<String> texts = Json.scalars(name, value);
            if (!KEPT.matcher(name).matches()
                    && !USUAL.matcher(name + "=" + String.join(",", texts)).matches()) {
                Unsupported.refuse("the setting [" + name + "] is not supported, or not with this value");
            }
            ArrayNode list = Json.object().arrayNode();
            texts.forEach(list::add);
            all.put(PREFIX + name, value.isArray() ? list : list.get(0));
        }
    }

    /** The slow log's thresholds among the settings of a request, which may be missing. */
    public static Map<String, String> slowSearchesIn(JsonNode request) {
        return request.isMissingNode() ? Map.of() : slowSearchesOf(changed(Json.object(), request));
    }

    static Map<String, String> slowSearchesOf(ObjectNode flat) {
        Map<String, String> thresholds = new LinkedHashMap<>();
        for (String level : List.of("warn", "info", "debug", "trace")) {
            JsonNode given = flat.path(PREFIX + "search.slowlog.threshold.query." + level);
            if (!given.isMissingNode()) {
                thresholds.put(level, given.isString() ? given.asString() : given.toString());
            }
        }
        return thresholds.isEmpty() ? Map.of() : Collections.unmodifiableMap(thresholds);
    }

    /** With an object for each part of a key. */
    public static ObjectNode nested(ObjectNode flat) {
        ObjectNode root = Json.object();
        flat.forEachEntry((key, value) -> {
            String[] parts = key.split("\\.", -1);
            ObjectNode group = root;
            for (int i = 0; i < parts.length - 1; i++) {
                if (group.has(parts[i]) && !group.get(parts[i]).isObject()) {
                    throw Failure.invalid("the setting [" + key + "] lies under another that has a value");
                }
                group = group.withObjectProperty(parts[i]);
            }
            group.set(parts[parts.length - 1], value);
        });
        return root;
    }

    /** Those that were given, and otherwise the cluster's. */
    public static ObjectNode shown(ClusterState state, Mapping mapping) {
        return Json.object()
                .put("index.number_of_shards", Integer.toString(state.shards().size()))
                .put(
                        "index.number_of_replicas",
                        Integer.toString(state.layout().replicasOf(0).size() - 1))
                .put("index.provided_name", mapping.name())
                .setAll(mapping.definition().settings());
    }
}
