package dev.shardlog.documents.values;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@code 2026-12-01T10:30:15.250+01:00}, which may end after any part, and may have its zone after any part of the time.
 * A regular expression took a fifth of the time of a price's change.
 */
final class IsoDate {
    private static final int MOST_FRACTION_DIGITS = 9;

    private final String text;
    private int at;
    private boolean malformed;

    private IsoDate(String text) {
        this.text = text;
    }

    /**
     * Since 1970. Null if it is no such date.
     *
     * @param roundUp whether to fill the missing parts of the time of day with their last values
     */
    static @Nullable Long millis(String text, boolean roundUp) {
        try {
            return new IsoDate(text).read(roundUp);
        } catch (DateTimeException noSuchDay) {
            return null;
        }
    }

    private @Nullable Long read(boolean roundUp) {
        int year = digits(4);
        boolean more = take('-');
        int month = more ? digits(2) : 1;
        more = more && take('-');
        int day = more ? digits(2) : 1;
        boolean timed = more && take('T');
        int hour = timed ? digits(2) : roundUp ? 23 : 0;
        more = timed && take(':');
        int minute = more ? digits(2) : roundUp ? 59 : 0;
        more = more && take(':');
        int second = more ? digits(2) : roundUp ? 59 : 0;
        int millis = more && (take('.') || take(',')) ? fraction() : roundUp ? 999 : 0;
        ZoneOffset zone = timed ? zone() : ZoneOffset.UTC;
        return malformed || at < text.length()
                ? null
                : LocalDate.of(year, month, day).toEpochSecond(LocalTime.of(hour, minute, second), zone) * 1000
                        + millis;
    }

    /** In whole milliseconds. */
    private int fraction() {
        int millis = 100 * digits(1);
        for (int place = 1, worth = 10; place < MOST_FRACTION_DIGITS && hasDigit(); place++, worth /= 10) {
            millis += worth * digits(1);
        }
        return millis;
    }

    private ZoneOffset zone() {
        int sign = take('Z') ? 0 : take('+') ? 1 : take('-') ? -1 : 0;
        if (sign == 0) {
            return ZoneOffset.UTC;
        }
        int hours = digits(2);
        int minutes = take(':') || hasDigit() ? digits(2) : 0;
        return ZoneOffset.ofHoursMinutes(sign * hours, sign * minutes);
    }

    private int digits(int count) {
        int value = 0;
        for (int i = 0; i < count; i++) {
            malformed |= !hasDigit();
            value = malformed ? 0 : 10 * value + text.charAt(at++) - '0';
        }
        return value;
    }

    private boolean hasDigit() {
        return at < text.length() && text.charAt(at) >= '0' && text.charAt(at) <= '9';
    }

    private boolean take(char mark) {
        boolean found = at < text.length() && text.charAt(at) == mark;
        at += found ? 1 : 0;
        return found;
    }
}
