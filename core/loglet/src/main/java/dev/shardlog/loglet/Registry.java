package dev.shardlog.loglet;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Done;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** All that a backend's servers and clients know of the cluster. Answers may be stale, but never go backward. */
public interface Registry {
    /** How a server is doing. Only {@code LOST} may carry safety. */
    enum Liveness {
        UP,
        /** Its heartbeats have stopped. */
        DOWN,
        /** An operator has declared that this run and its disk will never answer again. */
        LOST
    }

    /**
     * The latest run of one of the backend's servers.
     *
     * @param leaving whether an operator has removed it. It is never {@code UP}, so it gets no new segments, but it may
     *     still answer, and it leaves only when no segment needs it
     */
    record Server(String name, String zone, Address address, long incarnation, Liveness liveness, boolean leaving) {
        public Server(String name, String zone, Address address, long incarnation, Liveness liveness) {
            this(name, zone, address, incarnation, liveness, false);
        }

        /** Whether its segments should move to other servers. */
        public boolean isRetiring() {
            return leaving || liveness == Liveness.LOST;
        }

        public Placement.Holder holder() {
            return new Placement.Holder(name, incarnation);
        }
    }

    /** A segment that some chain contains. */
    record Linked(SegmentId id, Placement placement, Fate fate) {}

    /** Rises with the cluster's state, of which every answer here is a view. */
    long version();

    /** Sorted by name. The same list is returned until a server changes. */
    List<Server> servers();

    /** Whether a server has been removed and let go, so that it holds nothing. */
    default boolean hasLeft(String server) {
        return false;
    }

    /** Whether a zone's servers are enough for its own writers: they would carry at most half again an even share. */
    default boolean isSelfSufficient(String zone) {
        return true;
    }

    /** The zone of each writer. */
    default List<String> writersZones() {
        return List.of();
    }

    /**
     * A point from 0 up to 1. The shards are spaced evenly, and those of one writer lie together, so it may shift when
     * any shard changes owner.
     */
    double rank(int shard);

    Fate fate(SegmentId segment);

    /** Whether some chain may lack segments that were linked, because the metadata was recovered and no takeover has rebuilt it yet. */
    default boolean isRebuilding() {
        return false;
    }

    /** Whether an operator has accepted that the backend's present storage never had all of this segment. */
    default boolean isLossAccepted(SegmentId segment) {
        return false;
    }

    /** The runs of a server whose disk an operator had declared lost before the server joined again. */
    default List<Long> lostRuns(String server) {
        return List.of();
    }

    /** Records that a server has no {@link #lostRuns} but these. */
    default CompletableFuture<Done> withdrawLoss(String server, List<Long> stillLost) {
        return Done.now();
    }

    /** Records whether a server's storage has a rule that will take the log away. It sends nothing if that is on record. */
    default CompletableFuture<Done> recordExpiry(String server, boolean expires) {
        return Done.now();
    }

    /** How long an ended segment lives even if no reader needs it. A hint for how to store it, and no promise. */
    Duration retention();

    /** For how long a shard's oldest segment has outlived the retention. Its segments then stay open longer too. */
    default Duration heldBack(int shard) {
        return Duration.ZERO;
    }

    /** Whether the operator prefers fewer requests to shorter waits. */
    boolean isThrifty();

    /** Names some offsets of a segment in an operator's terms: by shard and positions, if they are known. */
    default String describe(SegmentId segment, long from, long to) {
        return (to - from == 1 ? "offset " + from : "offsets " + from + "-" + (to - 1)) + " of segment " + segment;
    }

    /** One shard's linked segments on this backend. */
    List<Linked> segments(int shard);

    /**
     * Follows the linked and announced segments on this backend. The first call of the result gives them all. Each later one gives
     * only those that have changed since, with those that have left as dead, and costs little while few have.
     */
    Supplier<List<Linked>> follow();

    /** Calls the listener on the loop whenever any answer here may have changed. */
    void onChange(Runnable listener);

    /** How often the latest run of a server has been judged down. A node that was cut off may hear of that only once it is up again. */
    int absences(String server);

    /** Records other holders for an ended segment, unless its holders are no longer {@code from}. */
    CompletableFuture<Done> relocate(SegmentId segment, Placement from, Placement to);

    /** Stores a permanent fence against a run of a server. */
    CompletableFuture<Done> fence(long incarnation);

    /** The runs that are over and may hold open segments: those that are fenced, and those that a new run has replaced. */
    Set<Long> pastIncarnations();

    /** Sees every fence stored before this call began, or fails transiently. Calls are batched. */
    CompletableFuture<Boolean> isFenced(long incarnation);

    /** Whether this node has heard of the fence already. */
    default boolean isKnownFenced(long incarnation) {
        return false;
    }

    /**
     * Tells the cluster how far open segments are stored, so that it knows even if the store forgets and this node dies.
     * It completes without waiting for a disk, or fails transiently.
     */
    CompletableFuture<Done> vouch(Map<SegmentId, Long> tails);

    /** The furthest tails that were {@linkplain #vouch vouched for} before this call began, or a transient failure. */
    CompletableFuture<Map<SegmentId, Long>> vouched();

    /** The same for those before {@code event}. The wait for a silent member may pass meanwhile. */
    default CompletableFuture<Map<SegmentId, Long>> vouchedBefore(CompletableFuture<?> event) {
        return event.thenCompose(happened -> vouched());
    }

    /** What the backend has recorded about a run of a server, in a format of its own; no bytes if nothing. */
    byte[] note(long incarnation);

    /** Records another note, which this view then shows. It fails if the note is no longer {@code from}. */
    CompletableFuture<Done> replaceNote(long incarnation, byte[] from, byte[] to);

    /** Completes once the answers here show all that was recorded before this call began, or fails transiently. */
    CompletableFuture<Done> sync();
}
