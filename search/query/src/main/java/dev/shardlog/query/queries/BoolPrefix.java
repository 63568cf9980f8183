package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Shingles;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.runtime.WireName;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * A {@link Match} in one field, whose last word is still being typed.
 *
 * @param shingles null unless the field is part of a {@code search_as_you_type}
 */
@WireName("BoolPrefix")
public record BoolPrefix(Match match, @Nullable Shingles shingles) implements Query {
    static Query parse(FieldQueries fields, String path, JsonNode json) {
        MatchOptions.allow("match_bool_prefix", json, MatchOptions.FOR_WORDS);
        return on(fields, path, MatchOptions.parse(json, false));
    }

    static Query on(FieldQueries fields, String path, MatchOptions options) {
        Field field = options.fieldAt(fields, path);
        if (field != null && options.cutsValuesOf(field)) {
            return new BoolPrefix(Match.ofValues(fields, path, field, options, true), null);
        }
        if (field != null && field.type() == FieldType.KEYWORD) {
            return fields.prefix(path, options.text());
        }
        Query whole = Match.on(fields, path, options);
        return whole instanceof Match match ? new BoolPrefix(match, fields.shinglesOf(path)) : whole;
    }

    /** What is sought for the word that is being typed. */
    public Query ending(String word) {
        return new TermPrefix(match.fields().getFirst().path(), Access.INDEX, word).among(shingles);
    }

    /** A synonym of several words ends in a phrase prefix, whose terms the survey finds even if nothing is scored. */
    @Override
    public boolean needsStatistics(boolean scored) {
        return true;
    }
}
