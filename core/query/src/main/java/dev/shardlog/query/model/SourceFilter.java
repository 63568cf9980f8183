package dev.shardlog.query.model;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/**
 * Which parts of a document to return. A pattern is a dotted path in which {@code *} stands for any characters.
 *
 * @param includes empty for everything
 */
public record SourceFilter(List<String> includes, List<String> excludes) {
    public static final SourceFilter ALL = new SourceFilter(List.of(), List.of());

    private static final int MAX_PATTERNS = 256;
    private static final int FEW_PATTERNS = 16;

    public SourceFilter {
        if (includes.size() + excludes.size() > MAX_PATTERNS
                || Stream.concat(includes.stream(), excludes.stream())
                        .anyMatch(it -> it.length() > Mapping.MAX_PATH_CHARS)) {
            throw Failure.invalid("[_source] may have at most " + MAX_PATTERNS + " patterns, of "
                    + Mapping.MAX_PATH_CHARS + " characters each");
        }
    }

    /** Reads the {@code _source} of a request; null means that no source is wanted. */
    public static @Nullable SourceFilter parse(JsonNode json) {
        if (json.isMissingNode() || json.isBoolean()) {
            return json.asBoolean(true) ? ALL : null;
        }
        if (!json.isObject()) {
            return new SourceFilter(Json.scalars("_source", json), List.of());
        }
        Json.allow("_source", json, "includes", "excludes");
        return new SourceFilter(
                Json.scalars("includes", json.path("includes")), Json.scalars("excludes", json.path("excludes")));
    }

    /** Whether applying it costs little more than parsing the document. */
    public boolean costsLittle() {
        return includes.size() + excludes.size() <= FEW_PATTERNS
                && Stream.concat(includes.stream(), excludes.stream()).noneMatch(it -> it.contains("*"));
    }

    public byte[] apply(byte[] source) {
        return equals(ALL) ? source : Json.write(filter("", Json.read(source), includes.isEmpty()));
    }

    private ObjectNode filter(String prefix, JsonNode object, boolean insideIncluded) {
        ObjectNode kept = Json.object();
        for (Map.Entry<String, JsonNode> member : object.properties()) {
            String path = prefix + member.getKey();
            if (covers(excludes, path)) {
                continue;
            }
            boolean included = insideIncluded || covers(includes, path);
            JsonNode value = member.getValue();
            if (!included && (!value.isContainer() || includes.stream().noneMatch(it -> reachesInto(it, path)))) {
                continue;
            }
            if (value.isContainer() && !(included && excludes.stream().noneMatch(it -> reachesInto(it, path)))) {
                value = filterWithin(path, value, included);
            }
            if (included || !value.isEmpty()) {
                kept.set(member.getKey(), value);
            }
        }
        return kept;
    }

    private JsonNode filterWithin(String path, JsonNode container, boolean included) {
        if (container.isObject()) {
            return filter(path + ".", container, included);
        }
        ArrayNode kept = Json.object().arrayNode();
        for (JsonNode element : container) {
            JsonNode value = element.isContainer() ? filterWithin(path, element, included) : element;
            if (element.isContainer() ? !value.isEmpty() : included) {
                kept.add(value);
            }
        }
        return kept;
    }

    /** A member's name may hold dots, so a pattern may name an object that is only implied. */
    private static boolean covers(List<String> patterns, String path) {
        for (String pattern : patterns) {
            if (pattern.indexOf('*') < 0
                    ? path.startsWith(pattern)
                            && (path.length() == pattern.length() || path.charAt(pattern.length()) == '.')
                    : Names.matches(pattern, path) || Names.matches(pattern + ".*", path)) {
                return true;
            }
        }
        return false;
    }

    private static boolean reachesInto(String pattern, String path) {
        int star = pattern.indexOf('*');
        return pattern.startsWith(path + ".") || (star >= 0 && path.startsWith(pattern.substring(0, star)));
    }
}
