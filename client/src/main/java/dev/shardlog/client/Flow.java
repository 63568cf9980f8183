package dev.shardlog.client;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/** The lanes of one producer. They fail together, so that no later write overtakes one that was given up. */
final class Flow {
    final ProducerOptions options;
    private final Map<Integer, ShardQueue> lanes = new HashMap<>();
    private final AtomicLong attempts = new AtomicLong();
    private final AtomicLong audits = new AtomicLong();
    private volatile @Nullable Failure failure;

    Flow(ProducerOptions options) {
        this.options = options;
    }

    ShardQueue lane(Loop loop, Router router, int shard) {
        ShardQueue lane = lanes.get(shard);
        if (lane == null) {
            lane = new ShardQueue(loop, router, this, shard);
            lanes.put(shard, lane);
        }
        return lane;
    }

    void fail(Failure cause) {
        if (failure == null) {
            failure = cause;
            lanes.values().forEach(lane -> lane.abandon(cause));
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
