package dev.shardlog.documents.values;

import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** How releases up to 0.5.0 read and printed a date in a declared format. Their records and indexes depend on it, so it never changes. */
final class EarlierDates {
    private static final Pattern EPOCH = Pattern.compile("-?[0-9]{1,15}(\\.[0-9]{1,9})?");
    private static final Memo<DateTimeFormatter> PARSERS = new Memo<>(name -> parserOf(name, false));
    private static final Memo<DateTimeFormatter> ROUNDING_UP = new Memo<>(name -> parserOf(name, true));

    /** Those releases refused a leading 8 before a name, so it can be skipped there. Before a pattern it was a digit. */
    private static final Pattern EIGHT_BEFORE_NAME = Pattern.compile("^8(?=strict_|basic_|epoch_|date|year)");

    private static final Memo<List<String>> CHOICES = new Memo<>(format -> Stream.of(
                    EIGHT_BEFORE_NAME.matcher(format).replaceFirst("").split("\\|\\|", -1))
            .map(name -> name.replaceAll("^strict_|_nanos$", ""))
            .toList());

    private EarlierDates() {}

    /** Since 1970. Null if it is no such date. */
    static @Nullable Long millis(DateFormat format, String text, boolean roundUp) {
        for (String name : CHOICES.get(format.format())) {
            Long millis = read(name, text, format.zoneId(), roundUp);
            if (millis != null) {
                return millis;
            }
        }
        return null;
    }

    /** For a format whose first choice is no count since 1970. */
    static String print(String format, long millis, ZoneId zone) {
        return PARSERS.get(CHOICES.get(format).getFirst()).withZone(zone).format(Instant.ofEpochMilli(millis));
    }

    private static @Nullable Long read(String name, String text, ZoneId zone, boolean roundUp) {
        try {
            return switch (name) {
                case "epoch_millis" -> epoch(text, 0, 0);
                case "epoch_second" -> epoch(text, 3, roundUp && !text.contains(".") ? 999 : 0);
                case "date_optional_time" -> DateSpelling.Iso.millis(text, zone, roundUp);
                default ->
                    Long.valueOf(ZonedDateTime.parse(
                                    text,
                                    (roundUp ? ROUNDING_UP : PARSERS).get(name).withZone(zone))
                            .toInstant()
                            .toEpochMilli());
            };
        } catch (DateTimeException | ArithmeticException misfit) {
            return null;
        }
    }

    private static @Nullable Long epoch(String text, int places, long moreMillis) {
        return EPOCH.matcher(text).matches()
                ? new BigDecimal(text).movePointRight(places).longValue() + moreMillis
                : null;
    }

    private static DateTimeFormatter parserOf(String name, boolean roundUp) {
        String pattern = switch (name) {
            case "date_optional_time", "date_time" -> "uuuu-MM-dd'T'HH:mm:ss.SSSXXX";
            case "date_time_no_millis" -> "uuuu-MM-dd'T'HH:mm:ssXXX";
            case "date_hour_minute_second_millis", "date_hour_minute_second_fraction" -> "uuuu-MM-dd'T'HH:mm:ss.SSS";
            case "date_hour_minute_second" -> "uuuu-MM-dd'T'HH:mm:ss";
            case "date_hour_minute" -> "uuuu-MM-dd'T'HH:mm";
            case "date_hour" -> "uuuu-MM-dd'T'HH";
            case "date", "year_month_day" -> "uuuu-MM-dd";
            case "basic_date" -> "uuuuMMdd";
            case "year_month" -> "uuuu-MM";
            case "year" -> "uuuu";
            default -> name;
        };
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().appendPattern(pattern);
        if (!pattern.matches(".*[DwY].*")) {
            builder.parseDefaulting(ChronoField.MONTH_OF_YEAR, 1).parseDefaulting(ChronoField.DAY_OF_MONTH, 1);
        }
        if (!pattern.matches(".*[hkK].*")) {
            builder.parseDefaulting(ChronoField.HOUR_OF_DAY, roundUp ? 23 : 0);
        }
        return builder.parseDefaulting(ChronoField.MINUTE_OF_HOUR, roundUp ? 59 : 0)
                .parseDefaulting(ChronoField.SECOND_OF_MINUTE, roundUp ? 59 : 0)
                .parseDefaulting(ChronoField.NANO_OF_SECOND, roundUp ? 999_999_999 : 0)
                .toFormatter(Locale.ROOT);
    }
}
