package dev.shardlog.query.hits;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import java.util.List;

/**
 * Where a field's values lie in the source.
 *
 * @param stored whether they keep the source's order. Otherwise, as in OpenSearch, those within fewer arrays come first
 * @param points whether an array of numbers is one value
 */
public record SourcePaths(List<String> paths, boolean stored, boolean points) {
    /** Stored values include what is copied to the field. */
    static SourcePaths of(Mapping mapping, String path, boolean stored) {
        Field field = mapping.searchable(path);
        return new SourcePaths(
                stored ? mapping.sourcePathsOf(path) : List.of(mapping.sourcePathOf(path)),
                stored,
                field != null && field.type() == FieldType.GEO_POINT);
    }
}
