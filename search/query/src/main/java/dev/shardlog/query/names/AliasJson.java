package dev.shardlog.query.names;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Aliases as OpenSearch's API spells them. */
final class AliasJson {
    static final String WRITABLE = "is_write_index";

    private static final int MOST_OF_NEW_INDEX = 10_000;

    private AliasJson() {}

    /** The {@code aliases} of {@code PUT /INDEX}, by name. */
    static Map<String, Names.Target> parseAll(String index, JsonNode aliases) {
        if (aliases.size() > MOST_OF_NEW_INDEX) {
            throw Failure.invalid("an index may be created with at most " + MOST_OF_NEW_INDEX + " aliases");
        }
        Map<String, Names.Target> targets = new LinkedHashMap<>();
        Json.members("aliases", aliases).forEach(alias -> {
            Json.allow("alias", alias.getValue(), WRITABLE);
            targets.put(alias.getKey(), target(index, alias.getValue()));
        });
        return targets;
    }

    static Names.Target target(String index, JsonNode json) {
        return new Names.Target(
                index, json.hasNonNull(WRITABLE) ? Boolean.valueOf(Json.flag(json, WRITABLE, false)) : null);
    }

    /** By index, its aliases that match a pattern, with their options. */
    static Map<String, ObjectNode> render(ClusterState state, List<String> patterns) {
        Map<String, ObjectNode> byIndex = new TreeMap<>();
        Set<String> plain = Set.copyOf(patterns);
        List<String> starred =
                patterns.stream().filter(pattern -> pattern.contains("*")).toList();
        for (String alias : Names.allFor(state, starred)) {
            if (plain.contains(alias) || starred.stream().anyMatch(pattern -> Names.matches(pattern, alias))) {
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
