package dev.shardlog.query.names;

import dev.shardlog.documents.mapping.IndexSettings;
import dev.shardlog.query.model.TimeSpan;
import tools.jackson.databind.JsonNode;

/** Checks the thresholds of the slow log as a client sets them. Stored ones are not checked, since earlier releases took any text. */
final class SlowLogSettings {
    private SlowLogSettings() {}

    /** Call it once the rest of the request has passed. */
    static void check(JsonNode settings) {
        IndexSettings.slowSearchesIn(settings).forEach((level, threshold) -> {
            if (!threshold.equals("-1") && !threshold.equals("-1ms")) {
                var _ = TimeSpan.millis("index.search.slowlog.threshold.query." + level, threshold);
            }
        });
    }
}
