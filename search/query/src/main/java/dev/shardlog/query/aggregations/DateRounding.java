package dev.shardlog.query.aggregations;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.model.CalendarUnit;
import dev.shardlog.query.model.TimeSpan;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDateTime;
import java.time.ZoneId;
import java.time.ZonedDateTime;
import java.time.zone.ZoneOffsetTransition;
import java.time.zone.ZoneRules;
import java.util.List;
import java.util.function.LongUnaryOperator;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import tools.jackson.databind.JsonNode;

/**
 * Cuts time into the buckets of a {@code date_histogram}.
 *
 * @param unit null if they have a fixed length
 * @param intervalMillis their usual length
 */
public record DateRounding(@Nullable CalendarUnit unit, long intervalMillis, long offsetMillis, String zone) {
    private static final long LONGEST_MILLIS = Duration.ofDays(1_000_000).toMillis();

    /** Dates beyond this, some 292 million years, count as this, so that no sum overflows. */
    private static final long FARTHEST_MILLIS = Long.MAX_VALUE - 4 * LONGEST_MILLIS;

    static DateRounding parse(JsonNode body, String zone) {
        List<String> given = Stream.of("calendar_interval", "fixed_interval", "interval")
                .filter(body::has)
                .toList();
        if (given.size() != 1) {
            throw Failure.invalid("[date_histogram] needs either [calendar_interval] or [fixed_interval]");
        }
        String name = given.getFirst();
        String text = Json.scalar(name, body.get(name));
        CalendarUnit unit = name.equals("fixed_interval") ? null : CalendarUnit.named(text);
        if (unit == null && name.equals("calendar_interval")) {
            throw Failure.invalid("[calendar_interval] must be one unit, such as day or 1M, not [" + text + "]");
        }
        long interval = unit != null ? unit.usualMillis() : millisOf(body, name);
        if (interval <= 0) {
            throw Failure.invalid("[" + name + "] must be at least 1ms");
        }
        return new DateRounding(unit, interval, body.has("offset") ? millisOf(body, "offset") : 0, zone);
    }

    private static long millisOf(JsonNode body, String name) {
        String text = Json.scalar(name, body.get(name)) + (body.get(name).isNumber() ? "ms" : "");
        long millis = TimeSpan.millis(name, text.replaceFirst("^[-+]", ""));
        if (millis > LONGEST_MILLIS) {
            throw Failure.invalid("[" + name + "] may be at most " + LONGEST_MILLIS + "ms");
        }
        return text.startsWith("-") ? -millis : millis;
    }

    /** Gives the start of the bucket that a date is in. */
    public LongUnaryOperator starts() {
        ZoneId id = ZoneId.of(zone);
        return millis ->
                startOf(Math.clamp(millis, -FARTHEST_MILLIS, FARTHEST_MILLIS) - offsetMillis, id) + offsetMillis;
    }

    /**
     * Gives the first date of the stretch that a date is in: of its bucket, but since the clocks were last changed. Unlike
     * {@link #starts} it never falls as the date rises, even where clocks go back to an earlier bucket.
     */
    public LongUnaryOperator stretches() {
        ZoneRules rules = ZoneId.of(zone).getRules();
        return date -> {
            long millis = Math.clamp(date, -FARTHEST_MILLIS, FARTHEST_MILLIS) - offsetMillis;
            long start = startOf(millis, rules.getOffset(Instant.ofEpochMilli(millis)));
            ZoneOffsetTransition change = rules.previousTransition(Instant.ofEpochMilli(millis + 1));
            return offsetMillis
                    + (change == null
                            ? start
                            : Math.max(start, change.getInstant().toEpochMilli()));
        };
    }

    private long startOf(long millis, ZoneId id) {
        ZonedDateTime time = Instant.ofEpochMilli(millis).atZone(id);
        if (unit != null) {
            return unit.startOf(time).toInstant().toEpochMilli();
        }
        long start = millis - Math.floorMod(millis + 1000L * time.getOffset().getTotalSeconds(), intervalMillis);
        ZoneOffsetTransition change = id.getRules().previousTransition(Instant.ofEpochMilli(millis + 1));
        if (change == null || change.getInstant().toEpochMilli() <= start) {
            return start;
        }
        // The clocks were changed since the bucket began.
        LocalDateTime local = LocalDateTime.ofInstant(Instant.ofEpochMilli(start), time.getOffset());
        ZoneOffsetTransition skipping = id.getRules().getTransition(local);
        long byClock = (skipping != null && skipping.isGap()
                        ? skipping.getInstant()
                        : local.atZone(id).toInstant())
                .toEpochMilli();
        return change.isOverlap() ? startOf(change.getInstant().toEpochMilli() - 1, id) : byClock;
    }

    /** The starts of the buckets from the first to the last. */
    LongStream between(long first, long last) {
        LongUnaryOperator starts = starts();
        long step = Math.max(1, intervalMillis / 2);
        if (last > first && Long.divideUnsigned(last - first, intervalMillis) > Aggregation.MAX_BUCKETS) {
            throw Aggregation.tooManyBuckets();
        }
        return LongStream.iterate(first, at -> first <= last && at < last + step, at -> at + step)
                .map(at -> starts.applyAsLong(Math.min(at, last)));
    }
}
