package dev.shardlog.index.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.TokenFilter;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.index.IndexWriter;
import org.apache.lucene.util.UnicodeUtil;

/** Ends a stream that has grown out of all proportion to its text, and mends the words that an index could not hold. */
final class BoundedTokens extends TokenFilter {
    private static final int FREE_WORDS = 2048;
    private static final int WORDS_PER_CHAR = 4;

    /** A longer word counts as several. */
    private static final int CHARS_PER_WORD = 64;

    private static final int STEPS_PER_WORD = 16;

    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final OffsetAttribute place = addAttribute(OffsetAttribute.class);
    private final PositionIncrementAttribute step = addAttribute(PositionIncrementAttribute.class);
    private final WorkMeter meter = WorkMeter.ofThread();
    private final int growth;
    private long words;
    private long charsRead;

    BoundedTokens(TokenStream input, int growth) {
        super(input);
        this.growth = growth;
    }

    @Override
    public boolean incrementToken() throws IOException {
        if (words > FREE_WORDS + charsRead * growth * WORDS_PER_CHAR || !input.incrementToken()) {
            return false;
        }
        if (words == 0 && step.getPositionIncrement() == 0) {
            step.setPositionIncrement(1);
        }
        int sureToFit = IndexWriter.MAX_TERM_LENGTH / UnicodeUtil.MAX_UTF8_BYTES_PER_CHAR;
        if (term.length() > sureToFit
                && UnicodeUtil.calcUTF16toUTF8Length(term, 0, term.length()) > IndexWriter.MAX_TERM_LENGTH) {
            term.setLength(sureToFit);
        }
        words += 1 + term.length() / CHARS_PER_WORD;
        // Some stemmers move the rest of a word for each letter that they change.
        meter.spend(STEPS_PER_WORD + term.length() * (1L + term.length() / CHARS_PER_WORD / 2));
        charsRead = Math.max(charsRead, place.endOffset());
        return true;
    }

    @Override
    public void reset() throws IOException {
        super.reset();
        words = 0;
        charsRead = 0;
    }
}
