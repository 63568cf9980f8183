package dev.shardlog.index.analysis;

import dev.shardlog.documents.values.Json;
import dev.shardlog.protocol.Limits;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.io.Reader;
import java.io.StringReader;
import java.util.Set;
import java.util.function.UnaryOperator;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.apache.lucene.analysis.CharFilter;
import org.apache.lucene.analysis.charfilter.BaseCharFilter;
import org.apache.lucene.analysis.charfilter.HTMLStripCharFilter;
import org.apache.lucene.analysis.charfilter.MappingCharFilter;
import org.apache.lucene.analysis.charfilter.NormalizeCharMap;
import org.jspecify.annotations.Nullable;

/** The character filters, by OpenSearch's names. */
final class CharFilters {
    private static final int LONGEST_RULE = 128;
    private static final int STEPS_PER_ADDED_CHAR = 128;
    private static final Pattern ESCAPE = Pattern.compile("\\\\(u\\p{XDigit}{4}|.)");

    private CharFilters() {}

    /** What a filter is charged for having made a text so long. Past the usual growth, each character also takes heap for its offset. */
    static long stepsToGrow(int original, int grown) {
        long usual = 1024L + original + Math.min(3L * original, Limits.DOCUMENT_BYTES);
        return STEPS_PER_ADDED_CHAR * Math.max(0, grown - usual);
    }

    static UnaryOperator<Reader> of(Part part) {
        return switch (part.type()) {
            case "html_strip" -> {
                Set<String> kept = Set.copyOf(part.texts("escaped_tags"));
                if (kept.size() > LONGEST_RULE) {
                    throw Failure.invalid("[escaped_tags] may list at most " + LONGEST_RULE);
                }
                yield text -> new Bounded(new HTMLStripCharFilter(Rescans.ofMarkup(text), kept), 1);
            }
            case "mapping" -> {
                NormalizeCharMap.Builder rules = new NormalizeCharMap.Builder();
                part.rules("mappings").forEach(rule -> rules.add(unescaped(rule.getKey()), unescaped(rule.getValue())));
                NormalizeCharMap map = rules.build();
                int longest = part.rules("mappings").stream()
                        .mapToInt(rule -> rule.getKey().length())
                        .max()
                        .orElse(1);
                yield text -> new Bounded(new MappingCharFilter(map, text), longest);
            }
            case "pattern_replace" -> {
                TextPattern pattern = new TextPattern(
                        part, Json.scalar("pattern", part.options().path("pattern")));
                yield text -> new Bounded(new Replaced(text, pattern), 1);
            }
            default -> throw Failure.invalid("the char_filter [" + part.type() + "] is not supported");
        };
    }

    static String unescaped(String side) {
        if (side.length() > LONGEST_RULE) {
            throw Failure.invalid("each side of a rule in [mappings] may have at most " + LONGEST_RULE + " characters");
        }
        return ESCAPE.matcher(side).replaceAll(escape -> {
            String code = escape.group(1);
            return Matcher.quoteReplacement(
                    code.length() > 1
                            ? Character.toString(Integer.parseInt(code.substring(1), 16))
                            : "ntrbf".contains(code) ? escape.group().translateEscapes() : code);
        });
    }

    /** Charges for the text that the filters so far have made. It reads ahead, since a tokenizer's buffer depends on earlier texts. */
    private static final class Bounded extends CharFilter {
        private static final int CHARS_AT_ONCE = 256;

        private final long stepsPerChar;
        private @Nullable Reader result;

        /** @param lookahead how many characters the filter may read for each that it takes */
        Bounded(Reader text, int lookahead) {
            super(text);
            this.stepsPerChar = 4L * lookahead;
        }

        @Override
        public int read(char[] into, int offset, int length) throws IOException {
            if (result == null) {
                result = new StringReader(readAhead());
            }
            int count = result.read(into, offset, length);
            // Otherwise a chain would hold a copy of the text for each of its filters.
            result = count < 0 ? Reader.nullReader() : result;
            return count;
        }

        private String readAhead() throws IOException {
            StringBuilder text = new StringBuilder();
            char[] piece = new char[CHARS_AT_ONCE];
            long charged = 0;
            for (int count = input.read(piece); count >= 0; count = input.read(piece)) {
                text.append(piece, 0, count);
                long due = Math.max(charged, stepsToGrow(correctOffset(text.length()), text.length()));
                WorkMeter.ofThread().spend(stepsPerChar * count + due - charged);
                charged = due;
            }
            return text.toString();
        }

        @Override
        protected int correct(int offset) {
            return offset;
        }
    }

    /** An offset within a replacement counts from the start of its match, and stays within that. */
    private static final class Replaced extends BaseCharFilter {
        private final TextPattern pattern;
        private @Nullable Reader result;
        private int shift;

        Replaced(Reader text, TextPattern pattern) {
            super(text);
            this.pattern = pattern;
        }

        @Override
        public int read(char[] into, int offset, int length) throws IOException {
            if (result == null) {
                result = new StringReader(pattern.replace(input.readAllAsString(), true, this::note));
            }
            int count = result.read(into, offset, length);
            result = count < 0 ? Reader.nullReader() : result;
            return count;
        }

        private void note(int textEnd, int resultEnd) {
            int after = textEnd - resultEnd;
            if (after > shift) {
                addOffCorrectMap(resultEnd, after);
            }
            for (int added = resultEnd - (shift - after); added < resultEnd; added++) {
                addOffCorrectMap(added, textEnd - 1 - added);
            }
            shift = after;
        }

        @Override
        protected int correct(int offset) {
            return Math.max(0, super.correct(offset));
        }
    }
}
