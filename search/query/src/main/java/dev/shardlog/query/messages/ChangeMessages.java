package dev.shardlog.query.messages;

import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How an indexer is asked what a shard's writes did. */
public final class ChangeMessages {
    private ChangeMessages() {}

    /**
     * @param until a position above {@code from} that the log has reached with no gap on the way. No page passes it
     * @param replay whether to replay a snapshot for what the replica no longer has in memory. That fails with {@code GONE} if none is kept
     */
    @WireName("indexer.read-changes")
    public record Read(int shard, long from, long until, boolean replay) implements Request<Page> {}

    /**
     * @param id null if the index was deleted
     * @param doc the whole document afterwards; null once it is deleted
     */
    public record Change(
            long position, String index, @Nullable String id, long version, byte @Nullable [] doc) {}

    /** A write with conditions that its index {@linkplain Outcome#declines declined}. */
    public record Declined(long position, Outcome.Kind kind) {}

    /** @param next {@code from} if this indexer cannot tell without a replay, or that has yet to get there */
    public record Page(String indexer, List<Change> changes, List<Declined> declined, long next) {
        public static Page none(String indexer, Read asked) {
            return new Page(indexer, List.of(), List.of(), asked.from());
        }
    }
}
