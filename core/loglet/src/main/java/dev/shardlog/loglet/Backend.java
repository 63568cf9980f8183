package dev.shardlog.loglet;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A node's handle on one backend. It lives on the node's loop. */
public interface Backend {
    /**
     * Where a shard's new segment belongs now, or empty if the backend cannot take appends. A writer asks several times
     * a second and moves the shard when the answer changes, so the answer is cheap, and stable while servers and
     * owners are.
     */
    Optional<Placement> place(int shard);

    /** As {@link #place}, and without these servers if that costs no copy and no zone. */
    default Optional<Placement> placeAvoiding(int shard, Set<String> servers) {
        return place(shard);
    }

    /** Says about how much all writers of the cluster append, to whichever backend. It may change what {@link #place} answers. */
    default void expect(double bytesPerS) {}

    /**
     * Lets {@link #place} pass over a server that keeps appends waiting while another is quick. A writer calls it once a tick while
     * it waits, and makes a trial append at each of the places that it returns, whose speed is not known.
     */
    default List<Placement> compareServers() {
        return List.of();
    }

    Loglet loglet(SegmentId segment, Placement placement);

    /**
     * Seals and lists every segment of a shard that is stored here and is not dead, whether or not the metadata knows it. Each length
     * is as {@link Loglet#findTail} would give it, unless the survey says why it may not be. It fails transiently while a server that
     * it needs is silent.
     *
     * <p>It is for a recovery of the metadata: the runs of all servers that took appends below {@code belowEpoch} must be over. Later
     * epochs are left alone.
     */
    default CompletableFuture<Survey> survey(int shard, int belowEpoch) {
        return CompletableFuture.failedFuture(Failure.retryable("this backend cannot list its segments"));
    }

    /**
     * Finds the spare copies, made from a {@link ReleasedLog}, that are longer than what is left of their segments, and those of
     * segments that a recovered chain lacks. Each is a prefix of released blocks, and can be read here with the placement that is
     * given. It fails transiently rather than show less than there is. Each has just been shown to hold all that is left, and
     * mended from there if need be, so it may take the place of that.
     */
    default CompletableFuture<List<Survey.Item>> spares(int shard, List<Survey.Left> left) {
        return CompletableFuture.completedFuture(List.of());
    }

    /**
     * Reads a sealed segment from {@code offset} up to {@code limit}, and gives in order what the store has answered to lack or has
     * damaged. It fails transiently while it cannot tell. Only a backend in a bucket looks.
     */
    default CompletableFuture<List<Missing>> findMissing(
            SegmentId segment, Placement placement, long offset, long limit) {
        return CompletableFuture.completedFuture(List.of());
    }

    /** Has a spare copy made of a whole segment on another backend. It gives false while that is under way: ask again. */
    default CompletableFuture<Boolean> keepSpare(String backend, SegmentId segment, Placement placement, long length) {
        return CompletableFuture.failedFuture(Failure.retryable("this backend keeps no spare copies"));
    }

    /** Asks the servers now, and never fails. No copy here may replace its original without {@link Fitness#require}. */
    default CompletableFuture<Fitness> fitness() {
        return CompletableFuture.completedFuture(Fitness.SOUND);
    }

    /** Where {@link #storeInReserve} is worth a try, since appends may be failing only for lack of space. */
    default Optional<Placement> placeIfFull(int shard) {
        return Optional.empty();
    }

    /**
     * Makes a small segment durable, whole and in place of {@link Loglet#open}, in the space that a full backend keeps back. Cleanup
     * can free a shard's last segment only once another holds its checkpoint.
     */
    default CompletableFuture<Done> storeInReserve(SegmentId segment, Placement placement, List<Block> blocks) {
        return CompletableFuture.failedFuture(Failure.retryable("this backend keeps no space back"));
    }
}
