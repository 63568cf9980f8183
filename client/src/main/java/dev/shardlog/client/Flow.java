package dev.shardlog.client;

import dev.shardlog.protocol.Aliases;
import dev.shardlog.protocol.Append;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The queues of one producer. They fail together, so that no later write overtakes one that was given up. */
final class Flow {
    /** Hears, on the loop, what becomes of the queues. */
    interface Listener {
        /** An entry is in the log, with writes of this call and of no later one. */
        void logged(long call);

        /** A shard will never take this entry, however often it is sent. */
        void refused(PendingEntry entry, Failure cause);

        /** A writer has later aliases than {@link Flow#aliases}. By now the router has them too, if it could get them. */
        void stale();

        /** While this is false, the queues hold what they have. */
        default boolean maySend() {
            return true;
        }

        /** For how much longer an entry that a shard had no room for may wait for a turn. */
        default long roomAwaitedNs() {
            return Long.MAX_VALUE;
        }

        /** Called after the queues have failed their writes. */
        void failed(Failure cause);
    }

    final ProducerOptions options;
    final Listener listener;
    final PendingNames pending = new PendingNames();

    /** Whether an overloaded shard is asked again. If not, it fails the flow. */
    final boolean waitsForRoom;

    /** Those that every entry in its queues is right for. */
    Aliases aliases;

    private final Map<Integer, ShardQueue> queues = new HashMap<>();
    private final AtomicLong attempts = new AtomicLong();
    private final AtomicLong audits = new AtomicLong();
    private final AtomicLong turnRequests = new AtomicLong();
    private int largeCalls;
    private volatile long slowestAnswerNs;
    private volatile @Nullable Failure failure;

    Flow(ProducerOptions options, boolean waitsForRoom, Aliases aliases, Listener listener) {
        this.options = options;
        this.waitsForRoom = waitsForRoom;
        this.aliases = aliases;
        this.listener = listener;
    }

    ShardQueue queue(Loop loop, Router router, int shard) {
        ShardQueue queue = queues.get(shard);
        if (queue == null) {
            queue = new ShardQueue(loop, router, this, shard);
            queues.put(shard, queue);
        }
        return queue;
    }

    /** Counts a call until its result is complete. */
    void noteCall(int writes, CompletableFuture<?> result) {
        if (writes > Append.MOST_SMALL_WRITES) {
            largeCalls++;
            var _ = result.whenComplete((value, error) -> largeCalls--);
        }
    }

    boolean isFeed() {
        return largeCalls > 0;
    }

    /** Whether a shard has logged writes of this call, or of a later one. */
    boolean hasLoggedSince(int shard, long call) {
        ShardQueue queue = queues.get(shard);
        return queue != null && queue.lastLoggedCall >= call;
    }

    Collection<ShardQueue> queues() {
        return queues.values();
    }

    void fail(Failure cause) {
        if (failure == null) {
            failure = cause;
            queues.values().forEach(queue -> queue.abandon(cause));
            listener.failed(cause);
        }
    }

    /** Any thread may call. */
    @Nullable
    Failure failure() {
        return failure;
    }

    void countAttempts(int writes) {
        attempts.setRelease(attempts.getPlain() + writes);
    }

    void countTurnRequest() {
        turnRequests.setRelease(turnRequests.getPlain() + 1);
    }

    long turnRequests() {
        return turnRequests.get();
    }

    void noteAnswer(long waitNs) {
        if (waitNs > slowestAnswerNs) {
            slowestAnswerNs = waitNs;
        }
    }

    long slowestAnswerNs() {
        return slowestAnswerNs;
    }

    void countAudit() {
        audits.setRelease(audits.getPlain() + 1);
    }

    long audits() {
        return audits.get();
    }

    long attempts() {
        return attempts.get();
    }
}
