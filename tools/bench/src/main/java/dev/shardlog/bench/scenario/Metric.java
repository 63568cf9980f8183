package dev.shardlog.bench.scenario;

import com.fasterxml.jackson.annotation.JsonCreator;
import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;

/** What a check may limit. */
public enum Metric {
    JOIN_WORST_SHARD_P99_MS,
    UNORDERED_MOVES,
    ACK_P50_MS,
    ACK_P99_MS,
    ACK_MAX_MS,
    ACK_WORST_SECOND_P99_MS,
    VISIBLE_P99_MS,
    VISIBLE_WORST_SECOND_P99_MS,
    CHANGE_VISIBLE_P99_MS,
    SWITCH_S,
    RECOVER_S,
    CATCH_UP_S,
    QUERY_P99_MS,
    QUERY_WORST_SECOND_P99_MS,
    QUERY_FAILED_FRACTION,
    QUERY_REFUSAL_P99_MS,
    QUERY_GOODPUT_PER_S,
    QUERY_BEST_GOODPUT_PER_S,
    FLOOD_SERVED_PER_S,
    RELOAD_WRITES_PER_S,
    REFRESH_MAX_MS,
    ATTEMPTS_PER_WRITE,
    PACED_ENTRIES,
    OBJECT_PUTS_PER_S,
    OBJECT_GETS_PER_S,
    SNAPSHOT_BYTES_PER_BYTE,
    CROSS_ZONE_BYTES_PER_BYTE,
    MONTHLY_DOLLARS,
    WRITES_PER_CORE_S,
    UNCOLLECTED_FRACTION;

    @JsonCreator
    static Metric labelled(String label) {
        List<String> labels = Stream.of(values()).map(Metric::label).toList();
        Rules.that(labels.contains(label), "there is no metric '" + label + "'; a check may name " + labels);
        return values()[labels.indexOf(label)];
    }

    @JsonValue
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
