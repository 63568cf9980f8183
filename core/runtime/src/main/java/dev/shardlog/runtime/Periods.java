package dev.shardlog.runtime;

import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;

/** Periods as operators write them, such as {@code 5s} or {@code 7d}. */
public final class Periods {
    /** For messages about a text that is no period. */
    public static final String EXPECTED = "a period such as 5s, 30m, 48h or 7d";

    private static final Pattern PERIOD = Pattern.compile("([0-9]{1,9})(ms|s|m|h|d)");
    private static final List<String> UNITS = List.of("d", "h", "m", "s", "ms");

    private Periods() {}

    public static Optional<Duration> parse(String text) {
        Matcher parts = PERIOD.matcher(text);
        return parts.matches()
                ? Optional.of(lengthOf(parts.group(2)).multipliedBy(Long.parseLong(parts.group(1))))
                : Optional.empty();
    }

    /** In the largest unit that is exact. */
    public static String spell(long millis) {
        String unit = UNITS.stream()
                .filter(each -> millis % lengthOf(each).toMillis() == 0)
                .findFirst()
                .orElseThrow();
        return millis / lengthOf(unit).toMillis() + unit;
    }

    private static Duration lengthOf(String unit) {
        return switch (unit) {
            case "ms" -> Duration.ofMillis(1);
            case "s" -> Duration.ofSeconds(1);
            case "m" -> Duration.ofMinutes(1);
            case "h" -> Duration.ofHours(1);
            default -> Duration.ofDays(1);
        };
    }
}
