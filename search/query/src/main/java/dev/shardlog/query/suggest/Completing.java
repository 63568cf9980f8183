package dev.shardlog.query.suggest;

import dev.shardlog.documents.mapping.Completion;
import dev.shardlog.documents.writes.CompletionInput;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Utf8Order;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * What a completion suggester adds to a {@link Lookup}.
 *
 * @param typos null for an exact prefix
 * @param categories any of which an input needs; none if the field has no contexts
 * @param shown what the mapping lets it show
 * @param source null for none
 */
public record Completing(
        Completion field,
        int size,
        boolean skipsDuplicates,
        @Nullable Typos typos,
        List<Category> categories,
        SourceFilter shown,
        @Nullable SourceFilter source) {
    /**
     * @param exactLength how much of the prefix has to be right
     * @param leastLength a shorter prefix has to be right altogether
     * @param inCodePoints whether edits and lengths count characters, and not bytes
     */
    public record Typos(int edits, boolean transpositions, int exactLength, int leastLength, boolean inCodePoints) {}

    /**
     * @param context its place among the field's
     * @param column the keyword that has a document's categories, besides those of its inputs
     */
    public record Category(
            int context,
            String value,
            boolean isPrefix,
            int boost,
            @Nullable String column) {
        public boolean takes(String other) {
            return isPrefix ? other.startsWith(value) : other.equals(value);
        }
    }

    /** A suggestion. Its categories are as in {@link CompletionInput}. */
    public record Option(String text, float score, String id, List<String> categories, byte[] source) {
        public static final Comparator<Option> BEST_FIRST = Comparator.comparingDouble((Option option) -> -option.score)
                .thenComparing(Option::text, Utf8Order::compare)
                .thenComparing(Option::id, Utf8Order::compare);
    }
}
