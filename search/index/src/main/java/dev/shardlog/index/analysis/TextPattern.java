package dev.shardlog.index.analysis;

import static java.util.Objects.requireNonNullElse;

import com.google.re2j.Matcher;
import com.google.re2j.Pattern;
import dev.shardlog.documents.values.LinearPatterns;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** A {@linkplain LinearPatterns regular expression} in a recipe. */
final class TextPattern {
    /** Few of a pattern's states are live at once. */
    private static final int STATES_PER_STEP = 4;

    /** Finding one match is linear, but finding all may read the rest of the text for each. */
    private static final int STEPS_PER_READ = 8;

    private static final Pattern PIECE = Pattern.compile("(?s)\\$(\\d)|\\\\(.)|([^$\\\\]+)|.");
    /** A part of the replacement: a group of the match, or else some text. */
    private record Piece(int group, String text) {}

    private final Pattern pattern;
    private final List<Piece> replacement = new ArrayList<>();

    TextPattern(Part part, String source) {
        if (part.text("replacement", "").length() > LinearPatterns.MOST_CHARS) {
            throw LinearPatterns.tooLarge();
        }
        this.pattern = LinearPatterns.compile(source, flagsOf(part));
        for (Matcher piece = PIECE.matcher(part.text("replacement", "")); piece.find(); ) {
            String text = piece.group(2) != null ? piece.group(2) : piece.group(3);
            replacement.add(text != null ? new Piece(-1, text) : new Piece(group(String.valueOf(piece.group(1))), ""));
        }
    }

    private static int flagsOf(Part part) {
        return Stream.of(part.text("flags", "").toUpperCase(Locale.ROOT).split("\\|", -1))
                .mapToInt(flag -> switch (flag) {
                    case "", "UNICODE_CASE" -> 0;
                    case "CASE_INSENSITIVE" -> Pattern.CASE_INSENSITIVE;
                    case "MULTILINE" -> Pattern.MULTILINE;
                    case "DOTALL" -> Pattern.DOTALL;
                    default -> throw Failure.invalid("the flag [" + flag + "] is not supported in a pattern");
                })
                .reduce(0, (some, more) -> some | more);
    }

    /** Reads the number of one of its groups, or -1. */
    int group(String number) {
        if (!number.matches("-1|[0-9]{1,3}") || Integer.parseInt(number) > pattern.groupCount()) {
            throw Failure.invalid("a group must be given by a number that the pattern has");
        }
        return Integer.parseInt(number);
    }

    /** The matches in one text. */
    final class Matches implements CharSequence {
        private final String text;
        private final WorkMeter meter = WorkMeter.ofThread();
        final Matcher found;

        Matches(String text) {
            this.text = text;
            this.found = pattern.matcher(this);
        }

        boolean next() {
            return found.find();
        }

        @Override
        public char charAt(int index) {
            meter.spend(STEPS_PER_READ + pattern.programSize() / STATES_PER_STEP);
            return text.charAt(index);
        }

        @Override
        public int length() {
            return text.length();
        }

        @Override
        public CharSequence subSequence(int start, int end) {
            return text.substring(start, end);
        }

        @Override
        public String toString() {
            return text;
        }
    }

    Matches in(String text) {
        return new Matches(text);
    }

    /** Hears where each match ended in the text, and where its replacement ends in the result. */
    interface Shifts {
        void replaced(int textEnd, int resultEnd);
    }

    String replace(String text, boolean all, Shifts shifts) {
        StringBuilder out = new StringBuilder();
        long charged = 0;
        int copied = 0;
        Matches matches = in(text);
        for (boolean goesOn = true; goesOn && matches.next(); goesOn = all) {
            out.append(text, copied, matches.found.start());
            for (Piece piece : replacement) {
                String more =
                        piece.group() < 0 ? piece.text() : requireNonNullElse(matches.found.group(piece.group()), "");
                long due = CharFilters.stepsToGrow(text.length(), out.length() + more.length());
                matches.meter.spend(1 + due - charged);
                charged = due;
                out.append(more);
            }
            copied = matches.found.end();
            shifts.replaced(copied, out.length());
        }
        return out.append(text, copied, text.length()).toString();
    }
}
