package dev.shardlog.documents.values;

import static java.time.temporal.ChronoField.DAY_OF_MONTH;
import static java.time.temporal.ChronoField.DAY_OF_YEAR;
import static java.time.temporal.ChronoField.MONTH_OF_YEAR;
import static java.time.temporal.ChronoField.YEAR;
import static java.time.temporal.ChronoField.YEAR_OF_ERA;
import static java.util.Objects.requireNonNullElse;

import java.text.ParsePosition;
import java.time.DateTimeException;
import java.time.DayOfWeek;
import java.time.Instant;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneId;
import java.time.ZoneOffset;
import java.time.format.DateTimeFormatter;
import java.time.format.DateTimeFormatterBuilder;
import java.time.temporal.ChronoField;
import java.time.temporal.TemporalAccessor;
import java.time.temporal.TemporalField;
import java.time.temporal.TemporalQueries;
import java.time.temporal.WeekFields;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Dates that are spelled by the parts of the calendar and the clock. */
final class CalendarSpelling implements DateSpelling {
    /** No language's words, and the weeks of ISO 8601. */
    static final Locale LOCALE = Locale.forLanguageTag("und-u-rg-gbzzzz");

    private final DateTimeFormatter printer;
    private final List<DateTimeFormatter> parsers;
    private final List<DateTimeFormatter> roundingUp;
    private final boolean takesRegions;

    /** @param takesRegions whether a date may name a zone such as Europe/Paris, on whose rules replicas need not agree */
    CalendarSpelling(DateTimeFormatter printer, List<DateTimeFormatter> parsers, boolean takesRegions) {
        this.printer = printer;
        this.parsers = parsers;
        this.takesRegions = takesRegions;
        this.roundingUp = parsers.stream().map(CalendarSpelling::roundingUp).toList();
    }

    /** As in OpenSearch, it also takes the 31st for the last day of a shorter month. */
    private static DateTimeFormatter roundingUp(DateTimeFormatter parser) {
        DateTimeFormatterBuilder builder = new DateTimeFormatterBuilder().append(parser);
        if (Stream.of("HourOfAmPm", "ClockHourOfDay").noneMatch(parser.toString()::contains)) {
            builder.parseDefaulting(ChronoField.HOUR_OF_DAY, 23);
        }
        return builder.parseDefaulting(ChronoField.MINUTE_OF_HOUR, 59)
                .parseDefaulting(ChronoField.SECOND_OF_MINUTE, 59)
                .parseDefaulting(ChronoField.NANO_OF_SECOND, 999_999_999)
                .toFormatter(LOCALE);
    }

    @Override
    public @Nullable Long read(String text, ZoneId zone, boolean roundUp) {
        Long millis = read(roundUp ? roundingUp : parsers, text, zone);
        if (millis != null || !roundUp) {
            return millis;
        }
        try {
            return read(parsers, text, zone);
        } catch (DateTimeException noSuchDate) {
            // Rounding up has taken it for another form, so the format's next choice may read it.
            return null;
        }
    }

    private @Nullable Long read(List<DateTimeFormatter> forms, String text, ZoneId zone) {
        for (DateTimeFormatter parser : forms) {
            ParsePosition end = new ParsePosition(0);
            if (parser.toFormat().parseObject(text, end) instanceof TemporalAccessor parts
                    && end.getIndex() == text.length()) {
                ZoneId named = parts.query(TemporalQueries.zone());
                if (named == null || takesRegions || named.normalized() instanceof ZoneOffset) {
                    return instantOf(parts, requireNonNullElse(named, zone)).toEpochMilli();
                }
            }
        }
        return null;
    }

    /** Parts that make no time of day, such as {@code hh} without {@code a}, leave midnight. */
    private static Instant instantOf(TemporalAccessor parts, ZoneId zone) {
        LocalTime time = parts.query(TemporalQueries.localTime());
        return dayOf(parts, time != null)
                .atTime(requireNonNullElse(time, LocalTime.MIDNIGHT))
                .atZone(zone)
                .toInstant();
    }

    private static LocalDate dayOf(TemporalAccessor parts, boolean timed) {
        LocalDate whole = parts.query(TemporalQueries.localDate());
        if (whole != null) {
            return whole;
        }
        boolean hasYear = parts.isSupported(YEAR) || parts.isSupported(YEAR_OF_ERA);
        if (!hasYear && parts.isSupported(WeekFields.ISO.weekBasedYear())) {
            // As in OpenSearch, a month and a day say nothing beside YYYY, which counts weeks.
            return LocalDate.EPOCH
                    .with(WeekFields.ISO.weekBasedYear(), parts.get(WeekFields.ISO.weekBasedYear()))
                    .with(WeekFields.ISO.weekOfWeekBasedYear(), part(parts, WeekFields.ISO.weekOfWeekBasedYear(), 1))
                    .with(DayOfWeek.MONDAY);
        }
        int year = part(parts, YEAR, part(parts, YEAR_OF_ERA, LocalDate.EPOCH.getYear()));
        if (hasYear && parts.isSupported(DAY_OF_YEAR) && !parts.isSupported(DAY_OF_MONTH)) {
            return LocalDate.ofYearDay(year, parts.get(DAY_OF_YEAR));
        }
        if (parts.isSupported(MONTH_OF_YEAR)) {
            return LocalDate.of(year, parts.get(MONTH_OF_YEAR), part(parts, DAY_OF_MONTH, 1));
        }
        if (!hasYear && !timed) {
            throw new DateTimeException("it has no year, month or time");
        }
        return LocalDate.ofYearDay(year, 1);
    }

    private static int part(TemporalAccessor parts, TemporalField field, int otherwise) {
        return parts.isSupported(field) ? parts.get(field) : otherwise;
    }

    @Override
    public String print(long millis, ZoneId zone) {
        return printer.format(Instant.ofEpochMilli(millis).atZone(zone));
    }
}
