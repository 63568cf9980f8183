package dev.shardlog.documents.values;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import com.google.re2j.PatternSyntaxException;
import dev.shardlog.runtime.Failure;
import java.util.Locale;

/**
 * Compiles the regular expressions of settings and mappings. Java's own engine can take exponential time, and overflows the stack at a
 * depth that differs between replicas, so RE2 runs these. It has no lookaround and no back references.
 */
public final class LinearPatterns {
    public static final int MOST_CHARS = 512;
    private static final int MOST_STATES = 512;
    private static final int MOST_REPEATS = 1000;
    private static final Pattern REPEAT = Pattern.compile("\\\\x\\{\\w+\\}|\\\\.|(\\d+),?\\}");
    private static final Pattern CLASS_SYNTAX = Pattern.compile(
            "(?s)\\\\[pP]\\{(Alpha|Alnum|Digit|Punct|Space|Lower|Upper|ASCII|Blank|Cntrl)\\}|\\\\.|&&|.");

    private LinearPatterns() {}

    public static Pattern compile(String source, int flags) {
        if (source.length() > MOST_CHARS || repeatsIn(source) > MOST_REPEATS) {
            throw tooLarge();
        }
        Pattern pattern;
        try {
            pattern = Pattern.compile(inSyntaxOfRe2(source), flags);
        } catch (PatternSyntaxException refused) {
            throw Failure.invalid("the pattern [" + source + "] is not supported: " + refused.getDescription());
        }
        if (pattern.programSize() > MOST_STATES) {
            throw tooLarge();
        }
        return pattern;
    }

    public static Failure tooLarge() {
        return Failure.invalid("a pattern or its replacement may have " + MOST_CHARS
                + " characters, also once its repeats are written out");
    }

    /** As if each lay within the others. */
    private static double repeatsIn(String source) {
        double product = 1;
        for (Matcher repeat = REPEAT.matcher(source); repeat.find(); ) {
            product *= repeat.group(1) == null ? 1 : Math.max(1, Double.parseDouble(repeat.group(1)));
        }
        return product;
    }

    /** Respells Java's POSIX classes, and refuses the classes within classes that RE2 would take for plain characters. */
    private static String inSyntaxOfRe2(String source) {
        StringBuilder out = new StringBuilder();
        boolean inClass = false;
        for (Matcher next = CLASS_SYNTAX.matcher(source); next.find(); ) {
            String text = next.group();
            if (inClass && (text.equals("[") || text.equals("&&"))) {
                throw Failure.invalid(
                        "the pattern [" + source + "] is not supported: it combines classes of characters");
            }
            inClass = text.equals("[") || (inClass && !text.equals("]"));
            if (next.group(1) != null) {
                String posix =
                        (text.startsWith("\\P") ? "[:^" : "[:") + next.group(1).toLowerCase(Locale.ROOT) + ":]";
                text = inClass ? posix : "[" + posix + "]";
            }
            out.append(text);
        }
        return out.toString();
    }
}
