package dev.shardlog.query;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Aliases as OpenSearch's API spells them. */
final class AliasJson {
    static final String WRITABLE = "is_write_index";

    private AliasJson() {}

    /** The options of one alias, in {@code PUT /INDEX} or {@code PUT /INDEX/_alias/NAME}. */
    static Names.Target parseOptions(String index, JsonNode options) {
        Json.allow("alias", options, WRITABLE);
        return target(index, options);
    }

    static Names.Target target(String index, JsonNode json) {
        return new Names.Target(
                index, json.hasNonNull(WRITABLE) ? Boolean.valueOf(Json.flag(json, WRITABLE, false)) : null);
    }

    /** By index, its aliases that match a pattern, with their options. */
    static Map<String, ObjectNode> render(ClusterState state, List<String> patterns) {
        Map<String, ObjectNode> byIndex = new TreeMap<>();
        for (String alias : Names.all(state)) {
            if (patterns.stream().anyMatch(pattern -> Names.matches(pattern, alias))) {
                for (Names.Target target : Names.of(state, alias).targets()) {
                    ObjectNode options = byIndex.computeIfAbsent(target.index(), index -> Json.object())
                            .putObject(alias);
                    if (target.writable() != null) {
                        options.put(WRITABLE, target.writable());
                    }
                }
            }
        }
        return byIndex;
    }
}
