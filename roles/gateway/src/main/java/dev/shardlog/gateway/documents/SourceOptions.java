package dev.shardlog.gateway.documents;

import dev.shardlog.query.model.SourceFilter;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** The query parameters that choose parts of a document. */
final class SourceOptions {
    static final List<String> PARAMETERS = List.of("_source", "_source_includes", "_source_excludes");

    private SourceOptions() {}

    /** Null means no source. */
    static @Nullable SourceFilter of(Map<String, String> query, @Nullable SourceFilter otherwise) {
        if (query.isEmpty() || PARAMETERS.stream().noneMatch(query::containsKey)) {
            return otherwise;
        }
        String source = query.getOrDefault("_source", "true");
        String includes = query.getOrDefault("_source_includes", source.equals("true") ? "" : source);
        return source.equals("false")
                ? null
                : new SourceFilter(list(includes), list(query.getOrDefault("_source_excludes", "")));
    }

    private static List<String> list(String text) {
        return text.isEmpty() ? List.of() : List.of(text.split(",", -1));
    }
}
