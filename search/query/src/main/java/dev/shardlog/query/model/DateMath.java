package dev.shardlog.query.model;

import dev.shardlog.documents.values.DateFormat;
import dev.shardlog.runtime.Failure;
import java.time.DateTimeException;
import java.time.Duration;
import java.time.Instant;
import java.time.ZonedDateTime;
import java.util.regex.Pattern;

/** Reads dates such as {@code now-1d/d} and {@code 2026-01-31||+1M}. */
public final class DateMath {
    private static final Pattern STEP = Pattern.compile("\\G(?:([-+])([0-9]{0,9})|/)([yMwdhHms])");
    private static final int MOST_CHARS = 256;

    private DateMath() {}

    public static boolean isIn(String text) {
        return text.startsWith("now") || text.contains("||");
    }

    /** @param roundUp whether rounding, and a date that ends early, give the last millisecond and not the first */
    public static long millis(String path, String text, DateFormat format, long nowMillis, boolean roundUp) {
        if (!isIn(text)) {
            return format.millis(path, text, roundUp);
        }
        boolean relative = text.startsWith("now");
        int at = relative ? "now".length() : text.indexOf("||") + 2;
        long anchor = relative ? nowMillis : format.millis(path, text.substring(0, at - 2), false);
        try {
            ZonedDateTime time = Instant.ofEpochMilli(anchor).atZone(format.zoneId());
            for (java.util.regex.Matcher step = STEP.matcher(text).region(at, text.length());
                    at < MOST_CHARS && step.find();
                    at = step.end()) {
                CalendarUnit unit = CalendarUnit.ofLetter(step.group(3));
                if (step.group(1) != null) {
                    time = unit.add(
                            time, Long.parseLong(step.group(1) + (step.group(2).isEmpty() ? "1" : step.group(2))));
                } else {
                    time = roundUp ? unit.add(unit.startOf(time), 1).minus(Duration.ofMillis(1)) : unit.startOf(time);
                }
            }
            if (at < text.length()) {
                throw Failure.invalid("[" + path + "] needs date math such as now-1d/d, not [" + text + "]");
            }
            return time.toInstant().toEpochMilli();
        } catch (DateTimeException | ArithmeticException beyond) {
            throw Failure.invalid("[" + text + "] is beyond the dates that [" + path + "] can have");
        }
    }
}
