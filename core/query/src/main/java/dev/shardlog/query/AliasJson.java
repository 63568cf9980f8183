package dev.shardlog.query;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Aliases as OpenSearch's API spells them. */
final class AliasJson {
    private static final String WRITABLE = "is_write_index";
    private static final int MAX_ACTIONS = 1000;

    private AliasJson() {}

    /** The body of {@code POST /_aliases}. */
    static void applyActions(JsonNode request, NameChange change) {
        Json.allow("aliases", request, "actions");
        JsonNode actions = request.path("actions");
        if (!actions.isArray() || actions.isEmpty() || actions.size() > MAX_ACTIONS) {
            throw Failure.invalid("[actions] must be an array of 1 to " + MAX_ACTIONS + " actions");
        }
        List<String> missing = new ArrayList<>();
        boolean effective = false;
        for (JsonNode action : actions) {
            Json.allow("actions", action, "add", "remove", "remove_index");
            if (action.size() != 1) {
                throw Failure.invalid("an action must be one of [add], [remove] and [remove_index]");
            }
            Map.Entry<String, JsonNode> only = action.properties().iterator().next();
            effective |= apply(only.getKey(), only.getValue(), change, missing);
        }
        if (!effective) {
            throw missing(missing);
        }
    }

    private static boolean apply(String kind, JsonNode action, NameChange change, List<String> missing) {
        return switch (kind) {
            case "add" -> {
                Json.allow(kind, action, "index", "indices", "alias", "aliases", WRITABLE);
                for (String index : indexes(action, change)) {
                    names(action, "alias", "aliases").forEach(alias -> change.addAlias(alias, target(index, action)));
                }
                yield true;
            }
            case "remove" -> {
                Json.allow(kind, action, "index", "indices", "alias", "aliases", "must_exist");
                boolean removed = false;
                for (String alias : names(action, "alias", "aliases")) {
                    if (remove(indexes(action, change), alias, change)) {
                        removed = true;
                    } else if (Json.flag(action, "must_exist", false)) {
                        throw missing(List.of(alias));
                    } else {
                        missing.add(alias);
                    }
                }
                yield removed;
            }
            default -> {
                Json.allow(kind, action, "index", "indices");
                names(action, "index", "indices")
                        .forEach(index -> IndexClient.plainNames(index).forEach(change::delete));
                yield true;
            }
        };
    }

    /** Returns whether any of the indexes had such an alias. */
    static boolean remove(Collection<String> indexes, String aliases, NameChange change) {
        boolean removed = false;
        for (String pattern : Names.parts(aliases)) {
            for (String index : indexes) {
                removed |= change.removeAliases(pattern, index);
            }
        }
        return removed;
    }

    private static Set<String> indexes(JsonNode action, NameChange change) {
        return Names.indexes(change.before(), String.join(",", names(action, "index", "indices")));
    }

    private static List<String> names(JsonNode action, String one, String many) {
        JsonNode given = action.has(one) ? action.get(one) : action.path(many);
        if (action.has(one) == action.has(many) || (given.isArray() && given.isEmpty())) {
            throw Failure.invalid("an action needs either [" + one + "] or [" + many + "]");
        }
        return (given.isArray() ? given.valueStream() : Stream.of(given))
                .map(name -> Json.scalar(one, name))
                .toList();
    }

    /** The options of one alias, in {@code PUT /INDEX} or {@code PUT /INDEX/_alias/NAME}. */
    static Names.Target parseOptions(String index, JsonNode options) {
        Json.allow("alias", options, WRITABLE);
        return target(index, options);
    }

    private static Names.Target target(String index, JsonNode json) {
        return new Names.Target(
                index, json.hasNonNull(WRITABLE) ? Boolean.valueOf(Json.flag(json, WRITABLE, false)) : null);
    }

    static Failure missing(List<String> aliases) {
        return new Failure(Failure.Kind.NOT_FOUND, "aliases " + aliases + " missing").as("aliases_not_found_exception");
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
