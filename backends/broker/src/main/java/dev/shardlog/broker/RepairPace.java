package dev.shardlog.broker;

import dev.shardlog.loglet.Loglet;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.time.Duration;

/**
 * How much one node's {@link TailRepair}s may have on its way to the same brokers, and how long they wait for a step. A slow
 * step looks like a lost one, so the wait follows what steps have taken.
 */
final class RepairPace {
    private static final long WINDOW_BYTES = 16 << 20;

    /** The wait is this many times what a step has taken. */
    private static final int MARGIN = 3;

    final MemoryQueue window;
    private final long leastNs;
    private final long mostNs;
    private final long leastTimeoutNs;
    private long patienceNs;

    RepairPace(Loop loop) {
        this.window = new MemoryQueue(loop, WINDOW_BYTES);
        this.leastNs = loop.timings().sealResend().toNanos() / 2;
        this.mostNs = Math.max(leastNs, Loglet.SEAL_TIMEOUT.toNanos() / 2);
        this.leastTimeoutNs = loop.timings().brokerCall().toNanos();
        this.patienceNs = leastNs;
    }

    /** The silence after which a message may have been lost. */
    Duration patience() {
        return Duration.ofNanos(patienceNs);
    }

    /** It outlasts the patience, so that a late answer still tells how slow the brokers are. */
    Duration timeout() {
        return Duration.ofNanos(Math.max(leastTimeoutNs, 4 * patienceNs));
    }

    void stepTook(long tookNs) {
        patienceNs = Math.clamp(Math.max(MARGIN * tookNs, patienceNs * 3 / 4), leastNs, mostNs);
    }

    /** A step that was sent with this patience has had no answer. Many that were sent together count as one. */
    void ranOut(Duration patience) {
        patienceNs = Math.clamp(2 * patience.toNanos(), patienceNs, mostNs);
    }
}
