package dev.shardlog.index.text;

import java.io.IOException;
import java.io.UncheckedIOException;
import org.apache.lucene.analysis.Analyzer;
import org.apache.lucene.analysis.TokenStream;
import org.apache.lucene.analysis.tokenattributes.PositionIncrementAttribute;
import org.apache.lucene.analysis.tokenattributes.TermToBytesRefAttribute;
import org.apache.lucene.util.BytesRef;

/** Takes the words of one value of a field. */
public interface Words {
    /** @param step how many positions it is past the word before */
    void word(BytesRef word, int step);

    /** @param positions those of the stop words after the last word */
    default void skip(int positions) {}

    /** Takes all that an analyser makes of a text. */
    default void analyse(Analyzer analyzer, String text) {
        try (TokenStream tokens = analyzer.tokenStream("", text)) {
            TermToBytesRefAttribute term = tokens.getAttribute(TermToBytesRefAttribute.class);
            PositionIncrementAttribute step = tokens.addAttribute(PositionIncrementAttribute.class);
            tokens.reset();
            while (tokens.incrementToken()) {
                word(term.getBytesRef(), step.getPositionIncrement());
            }
            tokens.end();
            skip(step.getPositionIncrement());
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }
}
