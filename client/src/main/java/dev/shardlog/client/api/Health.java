package dev.shardlog.client.api;

import com.fasterxml.jackson.annotation.JsonValue;
import java.util.List;
import java.util.Locale;

/**
 * The answer of {@code GET /_cluster/health}.
 *
 * @param reasons what keeps the cluster from green, in words for an operator
 */
public record Health(Color status, List<String> reasons) {
    public enum Color {
        /** Every node is up and caught up, and all data has its full number of copies. */
        GREEN,
        /** Every shard still takes writes and answers queries. */
        YELLOW,
        RED;

        @JsonValue
        public String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }
}
