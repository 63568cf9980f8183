package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.WireName;
import java.util.List;
import tools.jackson.databind.JsonNode;

/**
 * A phrase whose last word is still being typed.
 *
 * @param maxExpansions for how many of the terms that start so, in their order, that word stands
 */
@WireName("PhrasePrefix")
public record PhrasePrefix(MatchPhrase phrase, int maxExpansions) implements Query {
    static Query parse(FieldQueries fields, String path, JsonNode json) {
        MatchOptions.allow("match_phrase_prefix", json, List.of(), "slop", "max_expansions");
        return on(fields, path, MatchOptions.parse(json, false), json);
    }

    static Query on(FieldQueries fields, String path, MatchOptions options, JsonNode json) {
        Field field = options.lenient() && fields.takesNoText(path) ? null : fields.leaf(path);
        if (field != null && field.type() != FieldType.TEXT && !options.lenient()) {
            throw Failure.invalid("a phrase prefix needs a text field, but [" + path + "] is a "
                    + field.type().label());
        }
        return MatchPhrase.on(fields, path, options) instanceof MatchPhrase phrase
                ? new PhrasePrefix(
                        phrase, Fuzziness.parse(json, "fuzzy_transpositions").maxExpansions())
                : new MatchNone();
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return true;
    }
}
