package dev.shardlog.index.analysis;

import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.function.ToLongFunction;
import org.apache.lucene.analysis.CharFilter;
import org.jspecify.annotations.Nullable;

/**
 * Charges beforehand for what one of Lucene's generated scanners may read again. They look far ahead for the end of something, and
 * begin anew one character on if it never comes, where no meter sees them.
 */
final class Rescans extends CharFilter {
    private final ToLongFunction<String> steps;
    private @Nullable Reader result;

    private Rescans(Reader text, ToLongFunction<String> steps) {
        super(text);
        this.steps = steps;
    }

    /** For {@code html_strip}, which reads to the end of the text for each {@code <?} that nothing closes. */
    static Reader ofMarkup(Reader input) {
        return new Rescans(input, text -> {
            long steps = 0;
            for (int at = text.indexOf("<?", text.lastIndexOf('>')); at >= 0; at = text.indexOf("<?", at + 1)) {
                steps += text.length() - at;
            }
            return steps;
        });
    }

    /** For a tokenizer that may look so far ahead within a word. */
    static Reader ofWords(Reader input, int lookahead) {
        return new Rescans(input, text -> {
            long steps = 0;
            for (int at = 0, run = 0; at < text.length(); at++) {
                char next = text.charAt(at);
                run = next == ' ' || next == '\n' || Character.isIdeographic(next) ? 0 : run + 1;
                steps += Math.min(run, lookahead);
            }
            return steps;
        });
    }

    @Override
    public int read(char[] into, int offset, int length) throws IOException {
        if (result == null) {
            String text = input.readAllAsString();
            WorkMeter.ofThread().spend(steps.applyAsLong(text));
            result = new StringReader(text);
        }
        return result.read(into, offset, length);
    }

    @Override
    protected int correct(int offset) {
        return offset;
    }
}
