package dev.shardlog.documents.values;

import dev.shardlog.runtime.Failure;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.ZonedDateTime;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import java.util.function.LongFunction;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * How a request spells dates.
 *
 * @param format names of OpenSearch's formats or patterns of {@link DateTimeFormatter}, separated by {@code ||}. The first prints
 * @param zone for printing, and for dates that name none
 */
public record DateFormat(String format, String zone) {
    private static final String ISO = "date_optional_time";
    private static final String MILLIS = "epoch_millis";
    private static final String SECONDS = "epoch_second";
    private static final int MOST_CHARS = 512;
    private static final Pattern ZONED = Pattern.compile("T.*[-+ZT]");

    private static final Pattern EPOCH = Pattern.compile("-?[0-9]{1,15}(\\.[0-9]{1,9})?");

    /** A field's format reads each of its values, so what that takes is made once. */
    private static final Map<String, List<String>> CHOICES = new ConcurrentHashMap<>();

    private static final Map<String, DateTimeFormatter> ROUNDING_DOWN = new ConcurrentHashMap<>();
    private static final int MOST_REMEMBERED = 256;

    public static final DateFormat USUAL = new DateFormat(ISO + "||" + MILLIS, "Z");

    /** Reads {@code format} and {@code time_zone}. */
    public static DateFormat parse(JsonNode options) {
        return parse(options, USUAL);
    }

    /** @param field gives the format, unless the options do */
    public static DateFormat parse(JsonNode options, DateFormat field) {
        DateFormat given = new DateFormat(
                options.hasNonNull("format") ? Json.scalar("format", options.get("format")) : field.format,
                options.hasNonNull("time_zone") ? Json.scalar("time_zone", options.get("time_zone")) : USUAL.zone);
        if (given.format.length() > MOST_CHARS) {
            throw Failure.invalid("[format] may have at most " + MOST_CHARS + " characters");
        }
        try {
            var _ = given.zoneId();
            given.choices().stream()
                    .filter(name -> !name.equals(MILLIS) && !name.equals(SECONDS))
                    .forEach(name -> formatterOf(name, false));
        } catch (DateTimeException | IllegalArgumentException unknown) {
            throw Failure.invalid("[format] [" + given.format + "] with [time_zone] [" + given.zone
                    + "] is not supported: " + unknown.getMessage());
        }
        return given;
    }

    public ZoneId zoneId() {
        return ZoneId.of(zone);
    }

    private List<String> choices() {
        return remembered(
                CHOICES,
                format,
                all -> Stream.of(all.split("\\|\\|", -1))
                        .map(name -> name.replaceAll("^strict_|_nanos$", ""))
                        .toList());
    }

    private static <T> T remembered(Map<String, T> known, String key, Function<String, T> make) {
        if (known.size() > MOST_REMEMBERED) {
            known.clear();
        }
        return known.computeIfAbsent(key, make);
    }

    /** @param roundUp whether to fill the missing parts of the time of day with their last values */
    public long millis(String path, String text, boolean roundUp) {
        for (String name : choices()) {
            Long millis = read(name, text, roundUp);
            if (millis != null) {
                return millis;
            }
        }
        throw Values.misfit(path, "date in the format [" + format + "]", text);
    }

    private @Nullable Long read(String name, String text, boolean roundUp) {
        if (name.equals(MILLIS) || name.equals(SECONDS)) {
            boolean seconds = name.equals(SECONDS);
            if (!EPOCH.matcher(text).matches()) {
                return null;
            }
            return new BigDecimal(text).movePointRight(seconds ? 3 : 0).longValue()
                    + (seconds && roundUp && !text.contains(".") ? 999 : 0);
        }
        try {
            if (!name.equals(ISO)) {
                return ZonedDateTime.parse(
                                text,
                                (roundUp
                                                ? formatterOf(name, true)
                                                : remembered(ROUNDING_DOWN, name, first -> formatterOf(first, false)))
                                        .withZone(zoneId()))
                        .toInstant()
                        .toEpochMilli();
            }
            Long millis = IsoDate.millis(text, roundUp);
            if (millis == null || ZONED.matcher(text).find()) {
                return millis;
            }
            return Instant.ofEpochMilli(millis)
                    .atZone(ZoneOffset.UTC)
                    .withZoneSameLocal(zoneId())
                    .toInstant()
                    .toEpochMilli();
        } catch (DateTimeException | ArithmeticException misfit) {
            return null;
        }
    }

    public LongFunction<String> printer() {
        String name = choices().getFirst();
        if (name.equals(MILLIS) || name.equals(SECONDS)) {
            return millis -> BigDecimal.valueOf(millis, name.equals(SECONDS) ? 3 : 0)
                    .stripTrailingZeros()
                    .toPlainString();
        }
        DateTimeFormatter formatter = formatterOf(name, false).withZone(zoneId());
        return millis -> {
            try {
                return formatter.format(Instant.ofEpochMilli(millis));
            } catch (DateTimeException tooWide) {
                throw Failure.invalid("a date cannot be written as [" + name + "]: " + tooWide.getMessage());
            }
        };
    }

    private static DateTimeFormatter formatterOf(String name, boolean roundUp) {
        String pattern = switch (name) {
            case ISO, "date_time" -> "uuuu-MM-dd'T'HH:mm:ss.SSSXXX";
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
