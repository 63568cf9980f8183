package dev.shardlog.documents.values;

import java.time.DateTimeException;
import java.time.LocalDate;
import java.time.LocalTime;
import java.time.ZoneOffset;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Reads {@code 2026-12-01T10:30:15.250+01:00}, which may end after any part, and may have its zone after any part of the time.
 * A regular expression took a fifth of the time of a price's change.
 */
final class IsoDate {
    private static final int MOST_FRACTION_DIGITS = 9;
    private static final int YEAR_DIGITS = 4;
    private static final int MOST_YEAR_DIGITS = 9;

    /** Other names mean what the JVM's table of zones says, on which replicas need not agree. */
    private static final List<String> NAMES_OF_UTC = List.of("UTC", "UT", "GMT0", "GMT");

    private final String text;
    private int at;
    private boolean malformed;
    private boolean rare;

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

    /** Whether it is a date in a form that releases up to 0.4.0 refused. */
    static boolean isRare(String text) {
        IsoDate date = new IsoDate(text);
        try {
            return date.read(false) != null && date.rare;
        } catch (DateTimeException noSuchDay) {
            return false;
        }
    }

    private @Nullable Long read(boolean roundUp) {
        int year = year();
        boolean hasMonth = take('-');
        // A negative number alone counts milliseconds.
        malformed |= year < 0 && !hasMonth;
        int month = hasMonth ? digits(2) : 1;
        boolean more = hasMonth && take('-');
        int day = more ? digits(2) : 1;
        boolean marked = hasMonth && take('T');
        boolean timed = marked && at < text.length();
        rare |= marked && !(more && timed);
        int hour = timed ? digits(2) : roundUp ? 23 : 0;
        more = timed && take(':');
        int minute = more ? digits(2) : roundUp ? 59 : 0;
        more = more && take(':');
        int second = more ? digits(2) : roundUp ? 59 : 0;
        int millis = more && (take('.') || take(',')) ? fraction() : roundUp ? 999 : 0;
        ZoneOffset zone = timed ? zone() : ZoneOffset.UTC;
        return malformed || at < text.length()
                ? null
                : clamped(
                        LocalDate.of(year, month, day).toEpochSecond(LocalTime.of(hour, minute, second), zone), millis);
    }

    /** Java's first and last dates, which stand for "always" and "never", lie beyond a long. */
    private static long clamped(long seconds, int millis) {
        return Math.abs(seconds) < Long.MAX_VALUE / 1000
                ? seconds * 1000 + millis
                : seconds < 0 ? Long.MIN_VALUE : Long.MAX_VALUE;
    }

    /** More than four digits need a sign, and a plus needs more than four. */
    private int year() {
        int sign = sign();
        int year = digits(YEAR_DIGITS);
        if (sign == 0) {
            return year;
        }
        rare = true;
        int count = YEAR_DIGITS;
        for (; count < MOST_YEAR_DIGITS && hasDigit(); count++) {
            year = 10 * year + digits(1);
        }
        malformed |= sign > 0 ? count == YEAR_DIGITS : year == 0;
        return sign * year;
    }

    private int sign() {
        return take('+') ? 1 : take('-') ? -1 : 0;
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
        if (at == text.length() || take('Z')) {
            return ZoneOffset.UTC;
        }
        boolean named = takeNameOfUtc();
        int sign = sign();
        if (sign == 0) {
            return ZoneOffset.UTC;
        }
        int hours = digits(2);
        boolean colon = take(':');
        malformed |= named && !colon;
        int minutes = colon || hasDigit() ? digits(2) : 0;
        boolean hasSeconds = colon && take(':');
        rare |= hasSeconds;
        return ZoneOffset.ofHoursMinutesSeconds(sign * hours, sign * minutes, hasSeconds ? sign * digits(2) : 0);
    }

    private boolean takeNameOfUtc() {
        for (String name : NAMES_OF_UTC) {
            if (text.startsWith(name, at)) {
                at += name.length();
                rare = true;
                return true;
            }
        }
        return false;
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
