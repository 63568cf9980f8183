package dev.shardlog.index.analysis;

import java.io.IOException;
import org.apache.lucene.analysis.Tokenizer;
import org.apache.lucene.analysis.tokenattributes.CharTermAttribute;
import org.apache.lucene.analysis.tokenattributes.OffsetAttribute;

/** The {@code pattern} tokenizer. Its words are one group of each match, or else what lies between the matches. */
final class PatternWords extends Tokenizer {
    private final CharTermAttribute term = addAttribute(CharTermAttribute.class);
    private final OffsetAttribute place = addAttribute(OffsetAttribute.class);
    private final TextPattern pattern;
    private final int group;
    private TextPattern.Matches text;
    private int passed;

    PatternWords(TextPattern pattern, int group) {
        this.pattern = pattern;
        this.group = group;
        this.text = pattern.in("");
    }

    @Override
    public void reset() throws IOException {
        super.reset();
        text = pattern.in(input.readAllAsString());
        passed = 0;
    }

    @Override
    public boolean incrementToken() {
        clearAttributes();
        while (passed < text.length()) {
            boolean found = text.next();
            int start = group < 0 ? passed : found ? text.found.start(group) : text.length();
            int end = !found ? text.length() : group < 0 ? text.found.start() : text.found.end(group);
            passed = found ? text.found.end() : text.length();
            if (start < end) {
                term.append(text.toString(), start, end);
                place.setOffset(correctOffset(start), correctOffset(end));
                return true;
            }
        }
        return false;
    }

    @Override
    public void end() throws IOException {
        super.end();
        place.setOffset(correctOffset(text.length()), correctOffset(text.length()));
    }

    @Override
    public void close() throws IOException {
        super.close();
        text = pattern.in("");
    }
}
