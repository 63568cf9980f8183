package dev.shardlog.reader;

import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;

/** Asks a {@link TailRelay} for released writes of several shards. It waits a short while for any to have news. */
@Compact
@WireName("relay.fetch")
public record RelayFetch(List<Fetch.Cursor> cursors) implements Request<RelayFetch.News>, Request.CarriesLog {
    /**
     * News for one cursor.
     *
     * @param cursor its place in the request
     * @param first the position of the first of {@code blocks}, which covers the cursor
     */
    public record Slice(int cursor, long first, byte[] blocks) {}

    /**
     * Every cursor in neither list is at the tail, as far as the relay has heard.
     *
     * @param unanswered the cursors for which the relay's own read is late, or has failed
     */
    @Compact
    public record News(List<Slice> slices, List<Integer> unanswered) {}
}
