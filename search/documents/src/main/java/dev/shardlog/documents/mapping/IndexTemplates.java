package dev.shardlog.documents.mapping;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The templates of one of OpenSearch's two kinds. At most one applies to a name, in the command that creates its index.
 *
 * <pre>
 * templates/KIND/NAME          a {@link Scope}
 * template-bodies/KIND/NAME    its JSON
 * </pre>
 */
public enum IndexTemplates {
    /** Those of {@code _index_template}, which go first. */
    COMPOSABLE,
    /** Those of {@code _template}. OpenSearch merges the ones that overlap, and here they may not. */
    LEGACY;

    private static final String PATTERNS = "index_patterns";
    private static final int MOST = 128;
    private static final int MOST_PATTERNS = 16;
    private static final int MOST_BYTES = 128 << 10;

    /** A first write is never refused for its template's fields, so these may come on top of {@link Capacity#MAX_FIELDS}. */
    private static final int MOST_WEIGHT = 500;

    /** All that choosing a template needs. */
    record Scope(List<String> patterns, int priority) {
        boolean overlaps(Scope other) {
            return patterns.stream().anyMatch(one -> other.patterns.stream().anyMatch(each -> overlap(one, each)));
        }

        private static boolean overlap(String one, String other) {
            if (!one.contains("*") || !other.contains("*")) {
                return Names.matches(one, other) || Names.matches(other, one);
            }
            int start = Math.min(one.indexOf('*'), other.indexOf('*'));
            int end = Math.min(one.length() - one.lastIndexOf('*'), other.length() - other.lastIndexOf('*')) - 1;
            return one.regionMatches(0, other, 0, start)
                    && one.regionMatches(one.length() - end, other, other.length() - end, end);
        }
    }

    private String scopeKey(String name) {
        return ValueKey.TEMPLATES.text() + Json.label(this) + "/" + name;
    }

    private String bodyKey(String name) {
        return ValueKey.TEMPLATE_BODIES.text() + Json.label(this) + "/" + name;
    }

    private Map<String, Scope> scopes(ClusterState state) {
        Map<String, Scope> scopes = new TreeMap<>();
        state.values(scopeKey(""))
                .forEach((key, stored) ->
                        scopes.put(key.substring(scopeKey("").length()), Wire.decode(stored.bytes(), Scope.class)));
        return scopes;
    }

    private ObjectNode body(ClusterState state, String name) {
        return (ObjectNode)
                Json.read(requireNonNull(state.values().get(bodyKey(name))).bytes());
    }

    /** The part of a body that holds its settings and mappings. */
    private ObjectNode holderIn(ObjectNode body) {
        return this == LEGACY ? body : body.withObjectProperty("template");
    }

    private ObjectNode requestIn(ObjectNode body) {
        return holderIn(body).deepCopy().retain("settings", "mappings");
    }

    /** What a request to create an index declares, on top of its name's template. */
    public static Declaration declare(ClusterState state, String index, JsonNode request) {
        for (IndexTemplates kind : values()) {
            Optional<Map.Entry<String, Scope>> best = kind.scopes(state).entrySet().stream()
                    .filter(each ->
                            each.getValue().patterns().stream().anyMatch(pattern -> Names.matches(pattern, index)))
                    .max(Comparator.comparingInt(each -> each.getValue().priority()));
            if (best.isPresent()) {
                ObjectNode merged = kind.requestIn(kind.body(state, best.get().getKey()));
                IndexDefinition blank = blankFor(merged);
                ObjectNode settings = IndexSettings.changed(Json.object(), merged.withObjectProperty("settings"));
                merge(merged, request);
                return Declaration.ofNewIndex(
                        merged.set(
                                "settings",
                                request.has("settings")
                                        ? IndexSettings.changed(settings, request.get("settings"))
                                        : settings),
                        blank);
            }
        }
        return Declaration.ofNewIndex(request);
    }

    /** A template that only an earlier release would store makes indexes that read values as that release did. */
    private static IndexDefinition blankFor(ObjectNode template) {
        try {
            var _ = Declaration.ofNewIndex(template);
            return IndexDefinition.NONE;
        } catch (Failure refused) {
            return IndexDefinition.NONE.withEarlierValues();
        }
    }

    /** A field replaces that of the template, unless both are objects, and so does a dynamic template. */
    private static void merge(ObjectNode into, JsonNode request) {
        for (Map.Entry<String, JsonNode> member : Json.members("create index", request)) {
            JsonNode value = member.getValue();
            JsonNode old = into.get(member.getKey());
            if (old instanceof ObjectNode object
                    && value.isObject()
                    && (!value.path("type").isString() || value.has("properties"))) {
                merge(object, value);
            } else if (old instanceof ArrayNode list && member.getKey().equals("dynamic_templates")) {
                Map<String, JsonNode> byName = new LinkedHashMap<>();
                Stream.concat(list.valueStream(), value.valueStream())
                        .forEach(each -> byName.put(
                                Json.onlyMember("dynamic_templates", each).getKey(), each));
                list.removeAll().addAll(byName.values());
            } else {
                into.set(member.getKey(), value);
            }
        }
    }

    /** Checks the body of a template, and returns what it declares. */
    public Declaration check(JsonNode body) {
        if (this == LEGACY) {
            Json.allow("template", body, PATTERNS, "order", "version", "settings", "mappings", "aliases");
        } else {
            Json.allow("template", body, PATTERNS, "priority", "version", "_meta", "template", "composed_of");
            Json.allow(
                    "template",
                    body.has("template") ? body.get("template") : Json.object(),
                    "settings",
                    "mappings",
                    "aliases");
        }
        List<String> patterns = scopeOf(body).patterns();
        if (patterns.isEmpty() || patterns.size() > MOST_PATTERNS || Json.write(body).length > MOST_BYTES) {
            throw Failure.invalid("a template needs 1 to " + MOST_PATTERNS + " [" + PATTERNS + "], and may have "
                    + MOST_BYTES + " bytes");
        }
        patterns.forEach(pattern -> WriteRules.checkIndex(pattern.replace('*', 'x')));
        if (!body.path("composed_of").isEmpty()
                || !holderIn((ObjectNode) body).path("aliases").isEmpty()) {
            throw Failure.invalid("[composed_of] and [aliases] are not supported in a template");
        }
        Declaration declared = Declaration.ofNewIndex(requestIn((ObjectNode) body));
        if (declared.fields().size() + declared.definition().weight() > MOST_WEIGHT) {
            throw Failure.invalid("a template may have " + MOST_WEIGHT + " fields, and each "
                    + IndexHeader.BYTES_PER_WEIGHT + " bytes of its settings and analysers count as one");
        }
        return declared;
    }

    private static Scope scopeOf(JsonNode body) {
        return new Scope(Json.scalars(PATTERNS, body.path(PATTERNS)), Json.count(body, "priority", 0));
    }

    /** @param body has been {@linkplain #check checked} */
    public Command.Put put(ClusterState state, String name, JsonNode body, boolean onlyIfAbsent) {
        WriteRules.checkIndex(name);
        Scope scope = scopeOf(body);
        Map<String, Scope> others = scopes(state);
        if (others.remove(name) != null && onlyIfAbsent) {
            throw Failure.invalid("index template [" + name + "] already exists");
        }
        if (others.size() >= MOST) {
            throw Failure.invalid("a cluster may have at most " + MOST + " templates of each kind");
        }
        others.forEach((other, its) -> {
            if (its.priority() == scope.priority() && its.overlaps(scope)) {
                throw Failure.invalid("a name could match both this template and [" + other
                        + "]; use _index_template, with different values of [priority]");
            }
        });
        ObjectNode shown = (ObjectNode) body.deepCopy();
        scope.patterns().forEach(shown.putArray(PATTERNS)::add);
        ObjectNode holder = holderIn(shown);
        if (holder.has("settings")) {
            holder.set("settings", IndexSettings.nested(IndexSettings.changed(Json.object(), holder.get("settings"))));
        }
        if (this == LEGACY) {
            shown.put("order", Json.count(body, "order", 0));
            Stream.of("settings", "mappings", "aliases").forEach(shown::withObjectProperty);
        } else {
            shown.putArray("composed_of");
        }
        return inTurn(state, Map.of(scopeKey(name), Wire.encode(scope), bodyKey(name), Json.write(shown)), List.of());
    }

    public Command.Put remove(ClusterState state, String name) {
        if (!state.values().containsKey(scopeKey(name))) {
            throw new Failure(Failure.Kind.NOT_FOUND, "index template [" + name + "] is missing")
                    .as("index_template_missing_exception");
        }
        return inTurn(state, Map.of(), List.of(scopeKey(name), bodyKey(name)));
    }

    /** So a creation that was planned without this change conflicts. */
    private static Command.Put inTurn(ClusterState state, Map<String, byte[]> values, List<String> removals) {
        Map<String, Long> expected = new TreeMap<>();
        Map<String, byte[]> writes = new TreeMap<>(values);
        Names.takeTurn(state, expected, writes);
        return new Command.Put(expected, writes, removals);
    }

    /** The bodies of those whose names match. */
    public Map<String, JsonNode> find(ClusterState state, String pattern) {
        Map<String, JsonNode> found = new TreeMap<>();
        scopes(state).keySet().stream()
                .filter(name -> Names.matches(pattern, name))
                .forEach(name -> found.put(name, body(state, name)));
        return found;
    }
}
