package dev.shardlog.reader;

import dev.shardlog.log.Mark;
import dev.shardlog.log.Segment;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Asks a writer what it has released in several shards. It waits up to {@code waitMillis} for any to have news. */
@Compact
@WireName("writer.fetch")
public record Fetch(List<Cursor> cursors, int waitMillis) implements Request<Fetch.News>, Request.CarriesLog {
    /**
     * One reader's place.
     *
     * @param labelled whether it wants only writes whose segment is certain
     */
    public record Cursor(int shard, long from, int maxBytes, boolean labelled) {
        private static final int MARK_ALONE = -1;

        Cursor forMarkAlone() {
            return new Cursor(shard, from, MARK_ALONE, labelled);
        }

        /** Whether the reader gets the blocks elsewhere. */
        public boolean wantsMarkAlone() {
            return maxBytes == MARK_ALONE;
        }
    }

    /**
     * News for one cursor.
     *
     * @param cursor its place in the request
     * @param segment the one that covers the cursor, which the reader's chain may lack; null if the reader has no use for it
     * @param first the position of the first of {@code blocks}
     * @param blocks released batches from the one that covers the cursor; empty if the writer no longer has that one
     */
    public record Slice(int cursor, Mark mark, @Nullable Segment segment, long first, byte[] blocks) {}

    /**
     * Every cursor in neither list is at the tail.
     *
     * @param unanswered the cursors that the writer cannot answer now
     */
    @Compact
    public record News(List<Slice> slices, List<Integer> unanswered) {}
}
