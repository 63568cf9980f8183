package dev.shardlog.client.api;

import java.util.List;
import java.util.Locale;

/** Words the API's figures for people. */
public final class Sizes {
    private static final List<String> UNITS = List.of("kB", "MB", "GB", "TB", "PB");

    private Sizes() {}

    public static String of(long bytes) {
        int power = Math.min(UNITS.size(), (Long.toString(bytes).length() - 1) / 3);
        return power == 0
                ? bytes + " B"
                : String.format(Locale.ROOT, "%.1f %s", (double) bytes / Math.pow(1000, power), UNITS.get(power - 1));
    }

    public static String ofWait(long micros) {
        return String.format(Locale.ROOT, micros < 10_000 ? "%.1f ms" : "%,.0f ms", (double) micros / 1e3);
    }
}
