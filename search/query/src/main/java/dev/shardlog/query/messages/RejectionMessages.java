package dev.shardlog.query.messages;

import dev.shardlog.documents.writes.Rejection;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;

/** What indexers are asked about acknowledged writes that were not applied. {@code indexes} are names and patterns. */
public final class RejectionMessages {
    private RejectionMessages() {}

    /** Which record is asked for. */
    public enum Kind {
        REJECTIONS,
        /** The {@link dev.shardlog.documents.writes.DoubtLog}, which outlasts the log. */
        DOUBTS
    }

    /** Counts those that the log still holds, once every write below the floors has been applied. */
    @WireName("indexer.count-rejections")
    public record Count(Kind kind, IndexerMessages.Target target, List<String> indexes) implements Request<Counts> {}

    /** @param byShard for each of the partition's shards */
    public record Counts(long[] byShard) {}

    /** Lists the first of a shard at or after a position, once every write below {@code tail} has been applied. */
    @WireName("indexer.list-rejections")
    public record ListFrom(Kind kind, int shard, long tail, long from, List<String> indexes, int limit)
            implements Request<Listed> {}

    /** @param rejections each with its id */
    public record Listed(List<Rejection> rejections) {}
}
