package dev.shardlog.query;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.query.model.TimeSpan;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * A search, a count or a scroll's page that has been answered or has failed.
 *
 * @param indexes none if it failed before they were known
 * @param tookNs on this node, for all its rounds
 */
public record EndedSearch(List<Mapping> indexes, String token, byte[] body, long tookNs, boolean failed) {
    /** The gravest level of an index's slow log whose threshold it has reached, if any. A threshold such as -1 is never reached. */
    public @Nullable String slownessIn(Mapping index) {
        for (Map.Entry<String, String> threshold :
                index.definition().slowSearches().entrySet()) {
            if (TimeSpan.isOne(threshold.getValue())
                    && TimeUnit.NANOSECONDS.toMillis(tookNs) >= TimeSpan.millis("threshold", threshold.getValue())) {
                return threshold.getKey();
            }
        }
        return null;
    }
}
