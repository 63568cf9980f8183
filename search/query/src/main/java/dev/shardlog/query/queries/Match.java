package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Analysis;
import dev.shardlog.documents.mapping.Field;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Some of the words that analysis finds in the text.
 *
 * @param fields a word may be in any of them, and they are scored as if they were one
 * @param tieBreaker how much a word counts in the fields other than its best
 * @param synonymPhrases whether the several words of a synonym must stand together
 * @param wordless what to find if the text has no words
 * @param spread whether, among the optional clauses of a {@link Bool}, each of its words is a clause of its own
 */
@WireName("Match")
public record Match(
        List<Weighted> fields,
        float tieBreaker,
        Analysis analysis,
        String text,
        boolean all,
        MinimumMatch minimum,
        @Nullable Fuzziness fuzziness,
        boolean synonymPhrases,
        Query wordless,
        boolean spread)
        implements Query {
    /**
     * A field, and how much a word counts there.
     *
     * @param values null if it is text
     */
    public record Weighted(
            String path, float boost, @Nullable WordValues values) {
        public Weighted(String path, float boost) {
            this(path, boost, null);
        }
    }

    static Query parse(FieldQueries fields, String path, JsonNode json) {
        MatchOptions.allow("match", json, MatchOptions.FOR_WORDS);
        return on(fields, path, MatchOptions.parse(json, false));
    }

    static Query on(FieldQueries fields, String path, MatchOptions options) {
        return options.onField(fields, path, analysis -> of(List.of(new Weighted(path, 1)), 0, analysis, options));
    }

    /** @param typed whether the last word may be a prefix */
    static Match ofValues(FieldQueries fields, String path, Field field, MatchOptions options, boolean typed) {
        WordValues values = WordValues.of(fields, path, field, options, typed);
        return of(List.of(new Weighted(path, 1, values)), 0, options.analysisOf(fields, field), options);
    }

    static Match of(List<Weighted> fields, float tieBreaker, Analysis analysis, MatchOptions options) {
        return new Match(
                fields,
                tieBreaker,
                analysis,
                options.text(),
                options.all(),
                options.minimum(),
                options.fuzziness(),
                options.synonymPhrases() && fields.stream().anyMatch(field -> field.values() == null),
                options.wordless(),
                false);
    }

    public Match with(MinimumMatch least) {
        return new Match(fields, tieBreaker, analysis, text, all, least, fuzziness, synonymPhrases, wordless, spread);
    }

    public Match spreadOut() {
        return new Match(fields, tieBreaker, analysis, text, all, minimum, fuzziness, synonymPhrases, wordless, true);
    }

    @Override
    public boolean needsStatistics(boolean scored) {
        return scored || fuzziness != null;
    }
}
