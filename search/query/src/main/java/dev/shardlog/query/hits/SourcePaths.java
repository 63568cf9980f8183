package dev.shardlog.query.hits;

import dev.shardlog.documents.mapping.Mapping;
import java.util.List;

/**
 * Where a field's values lie in the source.
 *
 * @param stored whether they keep the source's order. Otherwise, as in OpenSearch, those within fewer arrays come first
 */
public record SourcePaths(List<String> paths, boolean stored) {
    /** Stored values include what is copied to the field. */
    static SourcePaths of(Mapping mapping, String path, boolean stored) {
        return new SourcePaths(stored ? mapping.sourcePathsOf(path) : List.of(mapping.sourcePathOf(path)), stored);
    }
}
