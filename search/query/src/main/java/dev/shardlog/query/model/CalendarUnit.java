package dev.shardlog.query.model;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.values.Json;
import java.time.DayOfWeek;
import java.time.LocalDate;
import java.time.ZonedDateTime;
import java.time.temporal.ChronoUnit;
import java.time.temporal.IsoFields;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The units that dates are moved and rounded by. */
public enum CalendarUnit {
    SECOND("s", ChronoUnit.SECONDS, 1),
    MINUTE("m", ChronoUnit.MINUTES, 1),
    HOUR("h", ChronoUnit.HOURS, 1),
    DAY("d", ChronoUnit.DAYS, 1),
    WEEK("w", ChronoUnit.WEEKS, 1),
    MONTH("M", ChronoUnit.MONTHS, 1),
    QUARTER("q", ChronoUnit.MONTHS, 3),
    YEAR("y", ChronoUnit.YEARS, 1);

    private final String letter;
    private final ChronoUnit part;
    private final int parts;

    CalendarUnit(String letter, ChronoUnit part, int parts) {
        this.letter = letter;
        this.part = part;
        this.parts = parts;
    }

    static CalendarUnit ofLetter(String letter) {
        return requireNonNull(named("1" + letter.replace('H', 'h')));
    }

    /** Takes names such as {@code month} and {@code 1M}. */
    public static @Nullable CalendarUnit named(String name) {
        return Stream.of(values())
                .filter(unit -> name.equals(Json.label(unit)) || name.equals("1" + unit.letter))
                .findFirst()
                .orElse(null);
    }

    public long usualMillis() {
        return part.getDuration().toMillis() * parts;
    }

    ZonedDateTime add(ZonedDateTime time, long count) {
        return time.plus(count * parts, part);
    }

    public ZonedDateTime startOf(ZonedDateTime time) {
        LocalDate day = time.toLocalDate();
        return switch (this) {
            case SECOND, MINUTE, HOUR -> time.truncatedTo(part);
            case DAY -> day.atStartOfDay(time.getZone());
            case WEEK -> day.with(DayOfWeek.MONDAY).atStartOfDay(time.getZone());
            case MONTH -> day.withDayOfMonth(1).atStartOfDay(time.getZone());
            case QUARTER -> day.with(IsoFields.DAY_OF_QUARTER, 1).atStartOfDay(time.getZone());
            case YEAR -> day.withDayOfYear(1).atStartOfDay(time.getZone());
        };
    }
}
