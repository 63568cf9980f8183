package dev.shardlog.node.faults;

import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Timings;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.function.LongSupplier;
import java.util.random.RandomGenerator;

/** A loop whose wall clock can be stepped. Its monotonic clock and its timers are the real ones. */
record SkewedLoop(Loop real, LongSupplier skewMillis) implements Loop {
    @Override
    public long wallMicros() {
        return real.wallMicros() + skewMillis.getAsLong() * 1000;
    }

    @Override
    public long nowNs() {
        return real.nowNs();
    }

    @Override
    public long awakeNs() {
        return real.awakeNs();
    }

    @Override
    public long caughtUpNs() {
        return real.caughtUpNs();
    }

    @Override
    public long workedNs() {
        return real.workedNs();
    }

    @Override
    public Timings timings() {
        return real.timings();
    }

    @Override
    public RandomGenerator random() {
        return real.random();
    }

    @Override
    public void execute(Runnable task) {
        real.execute(task);
    }

    @Override
    public Duration pauseOf(Duration period) {
        return real.pauseOf(period);
    }

    @Override
    public Timer schedule(Duration delay, Runnable task) {
        return real.schedule(delay, task);
    }

    @Override
    public void fail(Throwable cause) {
        real.fail(cause);
    }

    @Override
    public Worker worker(String name) {
        return real.worker(name);
    }

    @Override
    public Worker lesserWorker(String name) {
        return real.lesserWorker(name);
    }

    @Override
    public Worker backgroundWorker(String name) {
        return real.backgroundWorker(name);
    }
}
