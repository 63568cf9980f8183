package dev.shardlog.query.queries;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * What the words of a {@link Match} stand for in a field that is not text. Only a query that names an analyser has words there.
 *
 * @param whole by word
 * @param unfinished the same as prefixes; empty unless the last word may be one
 * @param hasTerms whether it is an indexed keyword. As in OpenSearch, synonyms find nothing in any other
 */
public record WordValues(Map<String, Value> whole, Map<String, Value> unfinished, boolean hasTerms) {
    /** @param refusal why the word does not fit the field. That counts only if it is sought by itself */
    public record Value(Query query, @Nullable String refusal) {
        static Value of(Supplier<Query> made) {
            try {
                return new Value(made.get(), null);
            } catch (Failure misfit) {
                if (misfit.kind() != Failure.Kind.INVALID) {
                    throw misfit;
                }
                return new Value(new MatchNone(), misfit.getMessage());
            }
        }
    }

    /** @param typed whether the last word may be a prefix */
    static WordValues of(FieldQueries fields, String path, Field field, MatchOptions options, boolean typed) {
        List<List<String>> positions = options.wordsIn(fields, field);
        Map<String, Value> whole = new TreeMap<>();
        Map<String, Value> unfinished = new TreeMap<>();
        positions.stream().flatMap(List::stream).forEach(word -> {
            fields.countClause();
            whole.put(word, Value.of(() -> options.valueIn(fields, path, word, () -> word)));
            if (typed) {
                unfinished.put(word, Value.of(() -> options.ifItFits(() -> fields.prefix(path, word))));
            }
        });
        return new WordValues(whole, unfinished, field.type() == FieldType.KEYWORD && field.indexed());
    }

    public Query queryOf(String word, boolean prefix) {
        Value value = (prefix ? unfinished : whole).getOrDefault(word, new Value(new MatchNone(), null));
        if (value.refusal() != null) {
            throw Failure.invalid(value.refusal());
        }
        return value.query();
    }

    public static Failure noPhrase(String path) {
        return Failure.invalid(
                "a phrase or a synonym of several words is not supported on field [" + path + "], which is not text");
    }
}
