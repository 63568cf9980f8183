package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.runtime.WireName;
import tools.jackson.databind.JsonNode;

/**
 * A {@link Match} in one field, whose last word is still being typed.
 *
 * @param starred whether that word is a prefix even if the text goes on after it
 */
@WireName("BoolPrefix")
public record BoolPrefix(Match match, boolean starred) implements Query {
    static Query parse(FieldQueries fields, String path, JsonNode json) {
        MatchOptions.allow("match_bool_prefix", json, MatchOptions.FOR_WORDS);
        return on(fields, path, MatchOptions.parse(json, false));
    }

    static Query on(FieldQueries fields, String path, MatchOptions options) {
        Field field = path.equals("_id") ? null : fields.leaf(path);
        if (field != null && field.type() == FieldType.KEYWORD && options.analyzer() == null) {
            return fields.prefix(path, options.text());
        }
        Query whole = Match.on(fields, path, options);
        return whole instanceof Match match ? new BoolPrefix(match, false) : whole;
    }

    /** A synonym of several words ends in a phrase prefix, whose terms the survey finds even if nothing is scored. */
    @Override
    public boolean needsStatistics(boolean scored) {
        return true;
    }
}
