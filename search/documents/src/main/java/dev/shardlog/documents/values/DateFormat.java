package dev.shardlog.documents.values;

import dev.shardlog.runtime.Failure;
import java.time.DateTimeException;
import java.time.ZoneId;
import java.time.format.DateTimeFormatter;
import java.util.List;
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * How a request spells dates.
 *
 * @param format names of OpenSearch's formats or patterns of {@link DateTimeFormatter}, separated by {@code ||}. The first prints
 * @param zone for printing, and for dates that name none
 * @param earlier whether {@link EarlierDates} prints, and reads first, as it does for the documents of an older index
 */
public record DateFormat(String format, String zone, boolean earlier) {
    private static final int MOST_CHARS = 512;

    private static final Memo<List<DateSpelling>> CHOICES =
            new Memo<>(format -> Stream.of(withoutEight(format).split("\\|\\|", -1))
                    .map(DateSpellings::of)
                    .toList());

    public static final DateFormat USUAL = new DateFormat("strict_date_optional_time||epoch_millis", "Z");

    public DateFormat(String format, String zone) {
        this(format, zone, false);
    }

    /** Reads {@code format} and {@code time_zone}. */
    public static DateFormat parse(JsonNode options) {
        return parse(options, USUAL);
    }

    /** @param field gives the format, unless the options do */
    public static DateFormat parse(JsonNode options, DateFormat field) {
        DateFormat given = new DateFormat(
                options.hasNonNull("format") ? Json.scalar("format", options.get("format")) : field.format,
                options.hasNonNull("time_zone") ? Json.scalar("time_zone", options.get("time_zone")) : USUAL.zone,
                field.earlier);
        if (given.format.length() > MOST_CHARS) {
            throw Failure.invalid("[format] may have at most " + MOST_CHARS + " characters");
        }
        try {
            var _ = given.zoneId();
            var _ = CHOICES.get(given.format);
        } catch (DateTimeException | IllegalArgumentException unknown) {
            throw Failure.invalid("[format] [" + given.format + "] with [time_zone] [" + given.zone
                    + "] is not supported: " + unknown.getMessage());
        }
        return given;
    }

    /** A leading 8 once asked OpenSearch for Java's patterns, and is still skipped. */
    private static String withoutEight(String format) {
        return format.startsWith("8") ? format.substring(1) : format;
    }

    public ZoneId zoneId() {
        return ZoneId.of(zone);
    }

    /** @param roundUp whether to fill the missing parts of the time of day with their last values */
    public long millis(String path, String text, boolean roundUp) {
        Long before = earlier ? EarlierDates.millis(this, text, roundUp) : null;
        Long millis = before != null ? before : read(text, roundUp);
        if (millis == null) {
            throw misfit(path, text);
        }
        return millis;
    }

    Failure misfit(String path, String text) {
        return Values.misfit(path, "date in the format [" + format + "]", text);
    }

    /** Null if it is no such date. */
    @Nullable
    Long read(String text, boolean roundUp) {
        try {
            for (DateSpelling choice : text.isEmpty() ? List.<DateSpelling>of() : CHOICES.get(format)) {
                Long millis = choice.read(text, zoneId(), roundUp);
                if (millis != null) {
                    return millis;
                }
            }
            return null;
        } catch (DateTimeException | ArithmeticException noSuchDate) {
            return null;
        }
    }

    public LongFunction<String> printer() {
        DateSpelling first = CHOICES.get(format).getFirst();
        ZoneId shown = zoneId();
        return millis -> {
            try {
                return earlier && !(first instanceof DateSpelling.Epoch)
                        ? EarlierDates.print(withoutEight(format), millis, shown)
                        : first.print(millis, shown);
            } catch (DateTimeException tooWide) {
                throw Failure.invalid("a date cannot be written as [" + format + "]: " + tooWide.getMessage());
            }
        };
    }
}
