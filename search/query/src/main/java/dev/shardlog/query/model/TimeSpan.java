package dev.shardlog.query.model;

import dev.shardlog.runtime.Failure;
import java.util.concurrent.TimeUnit;
import java.util.regex.Pattern;

/** Reads lengths of time such as {@code 30s}. */
public final class TimeSpan {
    private static final Pattern SPAN = Pattern.compile("([0-9]{1,18}) ?(nanos|micros|ms|s|m|h|d)");

    private TimeSpan() {}

    public static boolean isOne(String text) {
        return text.equals("0") || SPAN.matcher(text).matches();
    }

    public static long millis(String what, String text) {
        java.util.regex.Matcher parts = SPAN.matcher(text.equals("0") ? "0s" : text);
        if (!parts.matches()) {
            throw Failure.invalid("[" + what + "] must be a time such as 500ms, 30s, 5m, 2h or 1d, not [" + text + "]");
        }
        TimeUnit unit = switch (parts.group(2)) {
            case "nanos" -> TimeUnit.NANOSECONDS;
            case "micros" -> TimeUnit.MICROSECONDS;
            case "ms" -> TimeUnit.MILLISECONDS;
            case "s" -> TimeUnit.SECONDS;
            case "m" -> TimeUnit.MINUTES;
            case "h" -> TimeUnit.HOURS;
            default -> TimeUnit.DAYS;
        };
        return unit.toMillis(Long.parseLong(parts.group(1)));
    }
}
