package dev.shardlog.cli.load;

import java.text.DateFormatSymbols;
import java.util.Arrays;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Tells whether most of a field's values have the shape of an amount or a time: one run of digits and marks, with little
 * before or after it. It knows no currency, unit or format.
 */
final class NumericShapes {
    private static final int MAX_CHARS = 64;
    private static final int MAX_SHAPES = 64;

    /** So few letters beside a number are a currency or a unit, even if they come only once. */
    private static final int UNIT_LETTERS = 3;

    /** One word as short as NULL stands for no value, however often it comes. */
    private static final int PLACEHOLDER_CHARS = 4;

    private static final Pattern WORD = Pattern.compile("[\\p{L}\\p{M}]+");
    private static final Pattern SHAPE = Pattern.compile("(\\P{Nd}{0,16}+)(\\p{Nd}(?:\\P{L}*\\p{Nd})?)(\\P{Nd}{0,36})");
    private static final Pattern FRACTION_OR_TIME = Pattern.compile("[.,:]\\p{Nd}{2}");

    /** As in 10:00 CET. */
    private static final Pattern ZONE = Pattern.compile("(?<=:[0-9]{2}) [A-Z]{2,5}\\b");

    /** As in A-100. */
    private static final Pattern CODE_PREFIX = Pattern.compile(".*\\p{L}[-_]");

    /** Words that can stand between the numbers of a time. */
    private static final Set<String> TIME_WORDS = Stream.concat(
                    Stream.of(
                            "date", "t", "h", "at", "de", "st", "nd", "rd", "th", "am", "pm", "utc", "gmt", "年", "月",
                            "日", "년", "일"),
                    Stream.of("en de fr es it pt nl sv da no fi pl cs hu ro tr ru uk el id ko".split(" "))
                            .map(language -> DateFormatSymbols.getInstance(Locale.of(language)))
                            .flatMap(names -> Stream.of(
                                    names.getMonths(),
                                    names.getShortMonths(),
                                    names.getWeekdays(),
                                    names.getShortWeekdays()))
                            .flatMap(Arrays::stream))
            .map(name -> name.replace(".", "").toLowerCase(Locale.ROOT))
            .collect(Collectors.toUnmodifiableSet());

    /** How often each longer wording around a number has come, such as "9 inches". */
    private final Map<String, Long> wordings = new HashMap<>();

    private long values;
    private long numeric;
    private String placeholder = "";

    void observeNumber() {
        values++;
        numeric++;
    }

    /** Takes text that is not blank, without the spaces around it. */
    void observe(String text) {
        if (text.length() > MAX_CHARS) {
            values++;
        } else if (text.chars().anyMatch(Character::isDigit)) {
            values++;
            observeShape(text);
        } else if (text.length() <= PLACEHOLDER_CHARS && (placeholder.isEmpty() || placeholder.equals(text))) {
            placeholder = text;
        } else {
            values++;
        }
    }

    private void observeShape(String text) {
        Matcher shape = SHAPE.matcher(text);
        if (!shape.matches() && !shape.reset(withoutTimeWords(text)).matches()) {
            return;
        }
        String before = shape.group(1);
        String wording = before + "9" + shape.group(3);
        boolean precise = FRACTION_OR_TIME.matcher(shape.group(2)).find();
        if (!precise && (CODE_PREFIX.matcher(before).matches() || letters(before) > UNIT_LETTERS)) {
            return;
        }
        if (letters(wording) <= UNIT_LETTERS) {
            numeric++;
        } else if (wordings.size() < MAX_SHAPES || wordings.containsKey(wording)) {
            wordings.merge(wording, 1L, Long::sum);
        }
    }

    private static String withoutTimeWords(String text) {
        return WORD.matcher(ZONE.matcher(text).replaceAll(""))
                .replaceAll(word -> TIME_WORDS.contains(word.group().toLowerCase(Locale.ROOT)) ? " " : word.group());
    }

    private static long letters(String text) {
        return withoutTimeWords(text).chars().filter(Character::isLetter).count();
    }

    boolean prevail() {
        long shared = wordings.values().stream()
                .mapToLong(count -> count > 1 ? count : 0)
                .sum();
        return 2 * (numeric + shared) >= Math.max(1, values);
    }
}
