package dev.shardlog.gateway.calls;

import dev.shardlog.client.api.LogPage;

/** What one read of a log found, not yet decoded. Any thread may ask for its first {@code limit} records. */
@FunctionalInterface
public interface Excerpt {
    LogPage decode(int limit);

    /** How much of the stored log it keeps in memory. */
    default long bytes() {
        return 0;
    }

    /** As {@link LogPage#pack} gives them. */
    default byte[] pack(int limit) {
        return decode(limit).pack();
    }
}
