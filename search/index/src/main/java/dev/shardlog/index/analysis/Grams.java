package dev.shardlog.index.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.jspecify.annotations.Nullable;

/** The {@code ngram} filter. Lucene's gives the same words, but counts from a word's start for each, which is quadratic. */
final class Grams extends TokenFilter {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
    private final int least;
    private final int most;
    private final boolean keepsOriginal;
    private int[] word = new int[0];
    private @Nullable State original;
    private int start;
    private int size;
    private int owedStep;

    Grams(TokenStream input, int least, int most, boolean keepsOriginal) {
        super(input);
        if (least < 1 || least > most) {
            throw new IllegalArgumentException("[min_gram] must be from 1 to [max_gram]");
        }
        this.least = least;
        this.most = most;
        this.keepsOriginal = keepsOriginal;
    }

    @Override
    public boolean incrementToken() throws IOException {
        while (original != null || takeWord()) {
            restoreState(original);
            if (size > most || start + size > word.length) {
                start++;
                size = least;
            }
            if (start + size <= word.length) {
                term.setEmpty().append(new String(word, start, size++));
                return placed();
            }
            original = null;
            if (keepsOriginal && (word.length < least || word.length > most)) {
                return placed();
            }
        }
        return false;
    }

    private boolean takeWord() throws IOException {
        if (!input.incrementToken()) {
            return false;
        }
        word = term.codePoints().toArray();
        owedStep += step.getPositionIncrement();
        // Without its text, the state is quick to restore for each gram.
        term.setEmpty();
        original = captureState();
        start = 0;
        size = least;
        return true;
    }

    private boolean placed() {
        if (original == null) {
            term.append(new String(word, 0, word.length));
        }
        step.setPositionIncrement(owedStep);
        owedStep = 0;
        return true;
    }

    @Override
    public void reset() throws IOException {
        super.reset();
        original = null;
        owedStep = 0;
    }

    @Override
    public void end() throws IOException {
        super.end();
        step.setPositionIncrement(owedStep);
    }
}
