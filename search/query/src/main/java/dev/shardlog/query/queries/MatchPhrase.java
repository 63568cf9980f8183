package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Shingles;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * The words of the text in their order, give or take {@code slop} moves.
 *
 * @param shingles null unless the field is part of a {@code search_as_you_type}
 * @param lenient whether a phrase that the field cannot take finds nothing, where it would be refused
 */
@WireName("MatchPhrase")
public record MatchPhrase(
        String path,
        Analysis analysis,
        String text,
        int slop,
        Query wordless,
        @Nullable Shingles shingles,
        boolean lenient)
        implements Query {
    static Query parse(FieldQueries fields, String path, JsonNode json) {
        MatchOptions.allow("match_phrase", json, List.of(), "slop");
        return on(fields, path, MatchOptions.parse(json, false));
    }

    static Query on(FieldQueries fields, String path, MatchOptions options) {
        Field field = options.fieldAt(fields, path);
        if (field != null
                && options.cutsValuesOf(field)
                && options.wordsIn(fields, field).size() > 1) {
            if (!options.lenient()) {
                throw WordValues.noPhrase(path);
            }
            return new MatchNone();
        }
        Shingles shingles = fields.shinglesOf(path);
        return options.onField(
                fields,
                // As in OpenSearch, a phrase's words are not joined to be sought among the starts of shingles.
                shingles != null && shingles.role() == Shingles.Role.PREFIXES ? Mapping.parentOf(path) : path,
                analysis -> new MatchPhrase(
                        path,
                        analysis,
                        options.text(),
                        options.slop(),
                        options.wordless(),
                        shingles,
                        options.lenient()));
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return scored;
    }
}
