package dev.shardlog.documents.values;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.HOUR_OF_DAY;
import static java.time.temporal.ChronoField.MINUTE_OF_HOUR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.NANO_OF_SECOND;
import static java.time.temporal.ChronoField.SECOND_OF_MINUTE;
import static java.time.temporal.ChronoField.YEAR;

import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.format.ResolverStyle;
import java.time.format.SignStyle;
import java.time.temporal.ChronoField;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What each of OpenSearch's named formats prints, and the wider forms that it reads. */
final class DateSpellings {
    private static final String DAY = "uuuu-MM-dd";
    private static final String HOUR = DAY + "'T'HH";
    private static final String MINUTE = HOUR + ":mm";
    private static final String SECOND = MINUTE + ":ss";
    private static final String MILLI = SECOND + ".SSS";
    private static final String ZONED = MILLI + "XXX";

    private static final DateTimeFormatter FRACTION = fraction(9, true);
    private static final DateTimeFormatter ANY_FRACTION =
            join(optional(FRACTION), optional(pattern(","), fraction(9, false)));
    private static final DateTimeFormatter ZONE = finish(new DateTimeFormatterBuilder().appendZoneOrOffsetId());
    private static final DateTimeFormatter COMPACT_OFFSET = pattern("X");
    private static final DateTimeFormatter ANY_ZONE = join(optional(ZONE), optional(COMPACT_OFFSET));

    private static final DateTimeFormatter STRICT_DAY = pattern("uuuu[-MM[-dd]]");
    private static final DateTimeFormatter STRICT_SECOND = join(STRICT_DAY, pattern("'T'HH:mm:ss"));

    // The formats that are not strict need no leading zeros.
    private static final DateTimeFormatter LOOSE_DAY = join(
            finish(new DateTimeFormatterBuilder().appendValue(YEAR, 1, 5, SignStyle.NORMAL)),
            optional(loose("-", MONTH_OF_YEAR), optional(loose("-", DAY_OF_MONTH))));
    private static final DateTimeFormatter LOOSE_HOUR = join(LOOSE_DAY, loose("T", HOUR_OF_DAY));
    private static final DateTimeFormatter MINUTES = loose(":", MINUTE_OF_HOUR);
    private static final DateTimeFormatter SECONDS = loose(":", SECOND_OF_MINUTE);

    private DateSpellings() {}

    /** Throws {@link IllegalArgumentException} if it is neither a name nor a pattern. */
    static DateSpelling of(String choice) {
        DateSpelling named = named(choice);
        if (named != null) {
            return named;
        }
        // Stored mappings may have these affixes on any name.
        String bare = choice.replaceAll("^strict_|_nanos$", "");
        named = named(bare);
        return named != null ? named : new CalendarSpelling(pattern(bare), List.of(pattern(bare)), true);
    }

    private static @Nullable DateSpelling named(String name) {
        return switch (name) {
            case "epoch_millis" -> DateSpelling.Epoch.MILLIS;
            case "epoch_second" -> DateSpelling.Epoch.SECONDS;
            case "strict_date_optional_time" -> new DateSpelling.Iso(spelling(ZONED));
            case "strict_date_optional_time_nanos" ->
                spelling(ZONED, join(STRICT_DAY, optional(pattern("'T'HH:mm:ss"), ANY_FRACTION, ANY_ZONE)));
            case "date_optional_time" -> {
                DateTimeFormatter rest = optional(MINUTES, optional(SECONDS), ANY_FRACTION, ANY_ZONE);
                yield spelling(
                        ZONED, join(LOOSE_DAY, optional(pattern("'T'"), optional(loose("", HOUR_OF_DAY), rest))));
            }
            case "strict_date_time" -> zoned(ZONED, join(STRICT_SECOND, optional(FRACTION)), ZONE);
            case "date_time" -> zoned(ZONED, join(LOOSE_HOUR, MINUTES, optional(SECONDS, FRACTION)), pattern("XXX"));
            case "strict_date_time_no_millis" -> zoned(SECOND + "XXX", STRICT_SECOND, ZONE);
            case "date_time_no_millis" ->
                zoned(SECOND + "VV", join(LOOSE_HOUR, MINUTES, optional(SECONDS)), optional(ZONE));
            case "strict_date_hour_minute_second_millis", "strict_date_hour_minute_second_fraction" ->
                spelling(MILLI, join(STRICT_SECOND, FRACTION));
            case "date_hour_minute_second_millis" ->
                spelling(MILLI, join(LOOSE_HOUR, MINUTES, SECONDS, fraction(3, true)));
            case "date_hour_minute_second_fraction" -> spelling(MILLI, join(LOOSE_HOUR, MINUTES, SECONDS, FRACTION));
            case "date_hour_minute_second" -> spelling(SECOND, join(LOOSE_HOUR, MINUTES, SECONDS));
            case "date_hour_minute" -> spelling(MINUTE, join(LOOSE_HOUR, MINUTES));
            case "date_hour" -> spelling(HOUR, LOOSE_HOUR);
            // Despite their names, these four move a day that its month lacks, as in OpenSearch.
            case "strict_date_hour_minute_second" -> forgiving(SECOND, ResolverStyle.SMART);
            case "strict_date_hour_minute" -> forgiving(MINUTE, ResolverStyle.SMART);
            case "strict_date_hour" -> forgiving(HOUR, ResolverStyle.SMART);
            case "strict_date" -> forgiving(DAY, ResolverStyle.LENIENT);
            case "date" -> spelling(DAY, LOOSE_DAY);
            case "strict_year_month_day" -> spelling(DAY, STRICT_DAY);
            case "year_month_day" -> spelling(DAY, pattern("u-M-d"));
            case "strict_year_month" -> spelling("uuuu-MM", pattern("uuuu-MM"));
            case "year_month" -> spelling("uuuu-MM", pattern("u-M"));
            case "strict_year" -> spelling("uuuu", pattern("uuuu"));
            case "year" -> spelling("u", pattern("u"));
            case "basic_date" -> {
                DateTimeFormatter digits = finish(new DateTimeFormatterBuilder()
                        .appendValue(YEAR, 1, 4, SignStyle.NORMAL)
                        .appendValue(MONTH_OF_YEAR, 1, 2, SignStyle.NOT_NEGATIVE)
                        .appendValue(DAY_OF_MONTH, 1, 2, SignStyle.NOT_NEGATIVE));
                // As in OpenSearch, its days are those of UTC.
                yield new CalendarSpelling(
                        pattern("uuuuMMdd").withZone(ZoneOffset.UTC), List.of(digits.withZone(ZoneOffset.UTC)), false);
            }
            default -> null;
        };
    }

    private static DateSpelling spelling(String printed, DateTimeFormatter... parsers) {
        return new CalendarSpelling(pattern(printed), List.of(parsers), false);
    }

    private static DateSpelling zoned(String printed, DateTimeFormatter local, DateTimeFormatter zone) {
        return spelling(printed, join(local, zone), join(local, COMPACT_OFFSET));
    }

    private static DateSpelling forgiving(String pattern, ResolverStyle style) {
        return spelling(pattern, pattern(pattern).withResolverStyle(style));
    }

    private static DateTimeFormatter pattern(String pattern) {
        return finish(new DateTimeFormatterBuilder().appendPattern(pattern));
    }

    private static DateTimeFormatter loose(String mark, ChronoField field) {
        return finish(
                new DateTimeFormatterBuilder().appendLiteral(mark).appendValue(field, 1, 2, SignStyle.NOT_NEGATIVE));
    }

    private static DateTimeFormatter fraction(int mostDigits, boolean afterPoint) {
        return finish(new DateTimeFormatterBuilder().appendFraction(NANO_OF_SECOND, 1, mostDigits, afterPoint));
    }

    private static DateTimeFormatter optional(DateTimeFormatter... parts) {
        return finish(new DateTimeFormatterBuilder().appendOptional(join(parts)));
    }

    private static DateTimeFormatter join(DateTimeFormatter... parts) {
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder();
        Stream.of(parts).forEach(builder::append);
        return finish(builder);
    }

    private static DateTimeFormatter finish(DateTimeFormatterBuilder builder) {
        return builder.toFormatter(CalendarSpelling.LOCALE).withResolverStyle(ResolverStyle.STRICT);
    }
}
