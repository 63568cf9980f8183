package dev.shardlog.bench.scenario;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.Locale;

/** What a check may limit. */
public enum Metric {
    JOIN_WORST_SHARD_P99_MS,
    ACK_P50_MS,
    ACK_P99_MS,
    ACK_MAX_MS,
    ACK_WORST_SECOND_P99_MS,
    VISIBLE_P99_MS,
    VISIBLE_WORST_SECOND_P99_MS,
    SWITCH_S,
    RECOVER_S,
    CATCH_UP_S,
    QUERY_P99_MS,
    QUERY_FAILED_FRACTION,
    ATTEMPTS_PER_WRITE,
    OBJECT_PUTS_PER_S,
    OBJECT_GETS_PER_S,
    WRITES_PER_CORE_S,
    UNCOLLECTED_FRACTION;

    @JsonValue
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
