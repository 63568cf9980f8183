package dev.shardlog.metadata;

import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Timings;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.Timer;
import java.util.random.RandomGenerator;

/** The node's loop, for parts that may end before the node does. Closing it drops their timers and tasks. */
final class ScopedLoop implements Loop {
    private final Loop loop;
    private boolean closed;

    ScopedLoop(Loop loop) {
        this.loop = loop;
    }

    void close() {
        closed = true;
    }

    @Override
    public long nowNs() {
        return loop.nowNs();
    }

    @Override
    public long wallMicros() {
        return loop.wallMicros();
    }

    @Override
    public long awakeNs() {
        return loop.awakeNs();
    }

    @Override
    public Timings timings() {
        return loop.timings();
    }

    @Override
    public RandomGenerator random() {
        return loop.random();
    }

    @Override
    public void execute(Runnable task) {
        loop.execute(whileOpen(task));
    }

    @Override
    public Duration pauseOf(Duration period) {
        return loop.pauseOf(period);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return loop.schedule(delay, whileOpen(task));
    }

    @Override
    public void fail(Throwable cause) {
        loop.fail(cause);
    }

    @Override
    public Worker worker(String name) {
        return loop.worker(name);
    }

    private Runnable whileOpen(Runnable task) {
        return () -> {
            if (!closed) {
                task.run();
            }
        };
    }
}
