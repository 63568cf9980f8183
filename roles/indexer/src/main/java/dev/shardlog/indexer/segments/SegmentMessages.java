package dev.shardlog.indexer.segments;

import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.runtime.Compact;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.List;

/** What the copies of a partition in one zone say to each other. */
public final class SegmentMessages {
    private SegmentMessages() {}

    /** How well a copy could lead, from best to worst. */
    public enum Fitness {
        FIT,
        /** It is behind, but only for want of a slow leader's segments, and tries to do better. */
        RELIEVING,
        /** It has lately been behind the log, or late with its segments. */
        SLOW,
        /** It has not yet caught up since it opened, or its code is not warm. Nobody follows it. */
        COLD
    }

    /**
     * Asks how a copy is. The answer waits a short while, unless there is news since the status with version {@code seen}.
     *
     * @param offers whether the caller follows it, and so wants to know its segments
     */
    @Compact
    @WireName("segments.watch")
    public record Watch(int partition, long seen, boolean offers) implements Request<Status> {}

    /**
     * @param pendingMillis the age of the oldest text that it has applied and cannot search yet
     * @param applied nothing in its segments is past these positions
     */
    @Compact
    public record Status(
            long version, Fitness fitness, String lineage, long pendingMillis, long[] applied, List<Offer> offers) {}

    /**
     * A segment that can be read.
     *
     * @param fields how many Lucene fields it has
     * @param fresh whether it holds text that was pending a moment ago, and that followers wait for
     * @param merged whether the copy has already replaced it, and keeps it only for them
     */
    public record Offer(String id, long bytes, int fields, boolean fresh, boolean merged) {}

    /** Reads from the files of a segment or a loan, joined in their order. It fails with {@code GONE} once they are. */
    @Compact
    @WireName("segments.read")
    public record Read(int partition, String id, long offset, int length, boolean fresh) implements Request<Piece> {}

    /** @param files empty, except at offset 0 */
    public record Piece(List<IndexFiles.Identity> files, byte[] bytes) {}

    /** Has a copy write a checkpoint, and keep it while the caller reads the files that it does not hold yet. */
    @WireName("segments.borrow")
    public record Borrow(int partition, List<IndexFiles.Identity> held) implements Request<Loan> {}

    /**
     * @param files all of the checkpoint's
     * @param bytes the size of those that the caller lacks, which are what it can {@link Read}
     */
    public record Loan(String id, String lineage, List<IndexFiles.Identity> files, long bytes) {}

    /** A search waits for the writes below these positions, so their segment should not wait for its turn. */
    @WireName("segments.hurry")
    public record Hurry(int partition, long[] floors) implements Request<Done> {}
}
