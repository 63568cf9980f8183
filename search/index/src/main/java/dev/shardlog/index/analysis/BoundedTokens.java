package dev.shardlog.index.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;

/** Charges the {@link WorkMeter} for each word that one part of an analyser gives to the next. */
final class BoundedTokens extends TokenFilter {
    /** A longer word counts as several. */
    private static final int CHARS_PER_WORD = 64;

    private static final int STEPS_PER_WORD = 16;

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
    private final WorkMeter meter = WorkMeter.ofThread();
    private boolean begun;

    BoundedTokens(TokenStream input) {
        super(input);
    }

    @Override
    public boolean incrementToken() throws IOException {
        if (!input.incrementToken()) {
            return false;
        }
        if (!begun && step.getPositionIncrement() == 0) {
            step.setPositionIncrement(1);
        }
        begun = true;
        // Some stemmers move the rest of a word for each letter that they change.
        meter.spend(STEPS_PER_WORD + term.length() * (1L + term.length() / CHARS_PER_WORD / 2));
        return true;
    }

    @Override
    public void reset() throws IOException {
        super.reset();
        begun = false;
    }
}
