package dev.shardlog.loglet;

import dev.shardlog.runtime.Done;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;

/** A copy of the released log in another bucket, in the form of {@linkplain Backend#spares spare copies}. It lives on a loop. */
public interface LogCopy {
    /**
     * One pack that has been stored and read back.
     *
     * @param next the offset after its last
     * @param large whether the next one is worth another service's time
     */
    record Packed(long next, long bytes, boolean large) {}

    /** Stores one pack of a part, from this offset on. */
    interface Packer {
        CompletableFuture<Packed> pack(ReleasedLog.Part part, long from);
    }

    /** As a {@link Packer}, in this process. It keeps no record of the pack. */
    CompletableFuture<Packed> pack(ReleasedLog.Part part, long from);

    /** Takes it that so many offsets of a segment have been stored and read back. */
    void assume(SegmentId segment, long length);

    /** Completes once these parts of one shard are stored and have been read back. One call at a time for each shard. */
    CompletableFuture<Done> extend(int shard, List<ReleasedLog.Part> parts, Packer packer);

    /**
     * Joins the small packs of ended segments, and looks for lost packs. What is lost is copied by the next {@link #extend}.
     *
     * @param ended those that have been copied whole
     */
    CompletableFuture<Tidied> tidy(int shard, List<ReleasedLog.Part> ended, Predicate<SegmentId> isDead);

    /** @param needless the keys of dead segments' packs, and of those that a longer one has replaced */
    record Tidied(List<String> needless, boolean hasLostAny) {}

    /**
     * Slowly reads back what has been stored of a shard, and tells of damage as it finds it. That is copied by the next {@link #extend}.
     */
    CompletableFuture<?> scrub(int shard, Runnable onDamage);

    long copiedBytes();

    /** Starts no further pack. */
    void stop();
}
