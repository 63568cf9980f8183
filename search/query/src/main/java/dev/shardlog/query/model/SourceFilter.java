package dev.shardlog.query.model;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.Json;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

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
        if (includes.size() + excludes.size() > MAX_PATTERNS || anyIsLong(includes) || anyIsLong(excludes)) {
            throw Failure.invalid("[_source] may have at most " + MAX_PATTERNS + " patterns, of "
                    + Mapping.MAX_PATH_CHARS + " characters each");
        }
    }

    private static boolean anyIsLong(List<String> patterns) {
        return !patterns.isEmpty() && patterns.stream().anyMatch(it -> it.length() > Mapping.MAX_PATH_CHARS);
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

    /** What an index lets an answer show. It is applied before the request's own filter. */
    public static SourceFilter shownBy(@Nullable Mapping mapping) {
        return mapping == null ? ALL : requireNonNull(parse(mapping.shownSource()));
    }

    /** It goes by the patterns' spelling, so it may say no where the answer is yes. */
    boolean hidesAllThat(SourceFilter other) {
        return excludes.containsAll(other.excludes)
                && (other.includes.isEmpty() || (!includes.isEmpty() && other.includes.containsAll(includes)));
    }

    /** Whether {@linkplain SourceFiltering applying} it costs little more than parsing the document. */
    public boolean costsLittle() {
        return includes.size() + excludes.size() <= FEW_PATTERNS
                && Stream.concat(includes.stream(), excludes.stream()).noneMatch(it -> it.contains("*"));
    }
}
