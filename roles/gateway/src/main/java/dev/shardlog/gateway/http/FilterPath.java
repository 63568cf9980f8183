package dev.shardlog.gateway.http;

import dev.shardlog.client.api.ApiJson;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * The {@code filter_path} parameter: dotted paths to keep, or to drop if they start with {@code -}. A {@code *} stands
 * for part of a name, and {@code **} for any number of levels.
 */
record FilterPath(List<Pattern> includes, List<Pattern> excludes) {
    private static final int MAX_CHARS = 1024;

    /** What is left of one path to match. */
    private record Pattern(List<String> names) {
        Pattern rest() {
            return new Pattern(names.subList(1, names.size()));
        }

        /** Adds what can be left after a member of this name. */
        void step(String name, Set<Pattern> into) {
            if (names.getFirst().equals("**")) {
                into.add(this);
                if (names.size() == 1) {
                    into.add(rest());
                } else {
                    rest().step(name, into);
                }
            } else if (Names.matches(names.getFirst(), name)) {
                into.add(rest());
            }
        }
    }

    static FilterPath parse(String text) {
        if (text.length() > MAX_CHARS) {
            throw Failure.invalid("'filter_path' may have at most " + MAX_CHARS + " characters");
        }
        FilterPath filter = new FilterPath(new ArrayList<>(), new ArrayList<>());
        for (String path : text.split(",", -1)) {
            if (!path.isBlank()) {
                boolean drops = path.strip().startsWith("-");
                (drops ? filter.excludes : filter.includes)
                        .add(new Pattern(
                                List.of(path.strip().substring(drops ? 1 : 0).split("\\.", -1))));
            }
        }
        return filter;
    }

    byte[] apply(byte[] json) {
        JsonNode kept = keep(ApiJson.MAPPER.readTree(json), includes, includes.isEmpty(), excludes);
        return ApiJson.encode(kept != null ? kept : Map.of());
    }

    /** Null if nothing of the value is left. */
    private static @Nullable JsonNode keep(
            JsonNode value, Collection<Pattern> includes, boolean included, Collection<Pattern> excludes) {
        if (included ? excludes.isEmpty() || !value.isContainer() : includes.isEmpty() || !value.isContainer()) {
            return included ? value : null;
        }
        if (value.isArray()) {
            ArrayNode kept = ApiJson.MAPPER.createArrayNode();
            value.valueStream()
                    .map(element -> keep(element, includes, included, excludes))
                    .filter(Objects::nonNull)
                    .forEach(kept::add);
            return kept.isEmpty() ? null : kept;
        }
        ObjectNode kept = ApiJson.MAPPER.createObjectNode();
        value.forEachEntry((name, member) -> {
            Set<Pattern> wanted = step(included ? List.of() : includes, name);
            Set<Pattern> unwanted = step(excludes, name);
            JsonNode left = isMatch(unwanted) ? null : keep(member, wanted, included || isMatch(wanted), unwanted);
            if (left != null) {
                kept.set(name, left);
            }
        });
        return kept.isEmpty() ? null : kept;
    }

    private static Set<Pattern> step(Collection<Pattern> patterns, String name) {
        Set<Pattern> next = new HashSet<>();
        patterns.forEach(pattern -> pattern.step(name, next));
        return next;
    }

    private static boolean isMatch(Set<Pattern> patterns) {
        return patterns.contains(new Pattern(List.of()));
    }
}
