package dev.shardlog.bench.load;

import dev.shardlog.bench.metrics.Waits;
import dev.shardlog.client.Producer;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.concurrent.atomic.LongAdder;

/** How one of a scenario's groups of producers has fared. Any thread may call. */
public final class GroupTally {
    private final Waits waits = new Waits();
    private final LongAdder attempts = new LongAdder();
    private final LongAdder turnRequests = new LongAdder();
    private final LongAccumulator slowestAnswerNs = new LongAccumulator(Math::max, 0);

    public Waits waits() {
        return waits;
    }

    /** This and the next two cover the producers that have ended. */
    public long attempts() {
        return attempts.sum();
    }

    public long turnRequests() {
        return turnRequests.sum();
    }

    public double slowestAnswerMs() {
        return (double) slowestAnswerNs.get() / 1e6;
    }

    void ended(Producer producer) {
        attempts.add(producer.attempts());
        turnRequests.add(producer.turnRequests());
        slowestAnswerNs.accumulate(producer.slowestAnswer().toNanos());
    }
}
