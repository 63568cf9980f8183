package dev.shardlog.client;

import dev.shardlog.protocol.Aliases;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.Collection;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The lanes of one producer. They fail together, so that no later write overtakes one that was given up. */
final class Flow {
    /** Hears, on the loop, what becomes of the lanes. */
    interface Listener {
        /** An entry is in the log, with writes of this call and of no later one. */
        void logged(long call);

        /** A shard will never take this entry, however often it is sent. */
        void refused(PendingEntry entry, Failure cause);

        /** A writer has later aliases than {@link Flow#aliases}. By now the router has them too, if it could get them. */
        void stale();

        /** While this is false, the lanes hold what they have. */
        default boolean maySend() {
            return true;
        }

        /** Called after the lanes have failed their writes. */
        void failed(Failure cause);
    }

    final ProducerOptions options;
    final Listener listener;

    /** Whether an overloaded shard is asked again. If not, it fails the flow. */
    final boolean waitsForRoom;

    /** Those that every entry in its lanes is right for. */
    Aliases aliases;

    private final Map<Integer, ShardQueue> lanes = new HashMap<>();
    private final AtomicLong attempts = new AtomicLong();
    private final AtomicLong audits = new AtomicLong();
    private volatile @Nullable Failure failure;

    Flow(ProducerOptions options, boolean waitsForRoom, Aliases aliases, Listener listener) {
        this.options = options;
        this.waitsForRoom = waitsForRoom;
        this.aliases = aliases;
        this.listener = listener;
    }

    ShardQueue lane(Loop loop, Router router, int shard) {
        ShardQueue lane = lanes.get(shard);
        if (lane == null) {
            lane = new ShardQueue(loop, router, this, shard);
            lanes.put(shard, lane);
        }
        return lane;
    }

    /** Whether a shard has logged writes of this call, or of a later one. */
    boolean hasLoggedSince(int shard, long call) {
        ShardQueue lane = lanes.get(shard);
        return lane != null && lane.lastLoggedCall >= call;
    }

    Collection<ShardQueue> lanes() {
        return lanes.values();
    }

    void fail(Failure cause) {
        if (failure == null) {
            failure = cause;
            lanes.values().forEach(lane -> lane.abandon(cause));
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
