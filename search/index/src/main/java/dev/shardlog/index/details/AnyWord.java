package dev.shardlog.index.details;

import java.util.Set;
import org.apache.lucene.search.Query;
import org.apache.lucene.search.QueryVisitor;
import org.apache.lucene.search.uhighlight.LabelledCharArrayMatcher;
import org.jspecify.annotations.Nullable;

/** Words that count as one in a fragment's score, as a pattern's matches do. Unlike Lucene's query, it builds no automaton. */
final class AnyWord extends Query implements LabelledCharArrayMatcher {
    private final Set<String> words;
    private final String label;

    /** @param number tells it from the others that are sought in the field */
    AnyWord(Set<String> words, int number) {
        this.words = words;
        this.label = WordFinder.SEPARATOR + Integer.toString(number);
    }

    @Override
    public boolean match(char[] text, int offset, int length) {
        return words.contains(new String(text, offset, length));
    }

    @Override
    public String getLabel() {
        return label;
    }

    /** It shows nothing, since {@link WordFinder} hands it to the highlighter. */
    @Override
    public void visit(QueryVisitor visitor) {}

    @Override
    public String toString(String field) {
        return words.toString();
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof AnyWord any && words.equals(any.words);
    }

    @Override
    public int hashCode() {
        return words.hashCode();
    }
}
