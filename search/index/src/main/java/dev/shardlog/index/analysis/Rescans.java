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
    private static final int PIECES_AHEAD = 4;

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

    /** For a tokenizer that may look so far ahead from the start of each word. None starts between two letters or digits. */
    static Reader ofWords(Reader input, int lookahead) {
        return new Rescans(input, text -> {
            long steps = 0;
            for (int at = text.length() - 1, ahead = 0; at >= 0; at--) {
                char next = text.charAt(at);
                ahead = next <= ' ' || next == '<' || next == '>' || Character.isIdeographic(next) ? 0 : ahead + 1;
                boolean inWord =
                        at > 0 && Character.isLetterOrDigit(next) && Character.isLetterOrDigit(text.charAt(at - 1));
                steps += inWord ? 1 : Math.min(ahead, lookahead);
            }
            return steps;
        });
    }

    /**
     * For {@code classic}. From each piece of {@code a-b.c_d} it reads on to the end, in case that is an e-mail address. Any other
     * mark ends the search within a few pieces, and two marks in a row end it at once.
     */
    static Reader ofClassic(Reader input) {
        return new Rescans(input, text -> {
            long steps = 0;
            boolean afterMark = false;
            for (int at = 0, scans = 1; at < text.length(); at++) {
                char next = text.charAt(at);
                boolean mark = next < 0x80 ? !Character.isLetterOrDigit(next) : Character.isIdeographic(next);
                if (mark && !afterMark && "-._@".indexOf(next) >= 0) {
                    scans++;
                } else if (mark) {
                    scans = !afterMark && "/,'&".indexOf(next) >= 0 ? Math.min(scans + 1, PIECES_AHEAD) : 1;
                }
                afterMark = mark;
                steps += scans;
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
