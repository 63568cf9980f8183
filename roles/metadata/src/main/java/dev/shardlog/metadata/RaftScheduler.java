package dev.shardlog.metadata;

import dev.shardlog.runtime.Loop;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.RaftNodeStatusAwareTask;
import java.lang.invoke.MethodHandle;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.time.ZoneOffset;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;

/**
 * Runs MicroRaft on the node's loop, on a clock {@link #SPEED} times as fast as the real one, because its timeouts are
 * whole seconds.
 */
final class RaftScheduler implements RaftNodeExecutor {
    static final int SPEED = 10;

    /** MicroRaft takes a heartbeat to have come at time 0, so the clock starts long after that. */
    private static final Instant START = Instant.EPOCH.plus(Duration.ofDays(1));

    private static final MethodHandle TASK_BODY = findTaskBody();

    private final Loop loop;
    private final LongSupplier flushNs;
    private boolean runNextAtOnce;

    RaftScheduler(Loop loop, LongSupplier flushNs) {
        this.loop = loop;
        this.flushNs = flushNs;
    }

    Clock clock() {
        InstantSource fast = () -> START.plusNanos(loop.awakeNs() * SPEED);
        return fast.withZone(ZoneOffset.UTC);
    }

    /** Has the node do what a call asks of it before this returns, rather than in its turn. */
    void now(Runnable call) {
        runNextAtOnce = true;
        call.run();
        runNextAtOnce = false;
    }

    @Override
    public void execute(Runnable task) {
        if (runNextAtOnce) {
            runNextAtOnce = false;
            run(task);
        } else {
            submit(task);
        }
    }

    @Override
    public void submit(Runnable task) {
        loop.execute(() -> run(task));
    }

    /** Adds up to a quarter at random: at this speed the library's own noise is too small to break a tied election. */
    @Override
    public void schedule(Runnable task, long delay, TimeUnit unit) {
        long delayNs = unit.toNanos(delay) / SPEED;
        if (task instanceof LeaderElectionTimeoutTask) {
            // Each voter flushes before it answers. On slow disks a fixed timeout would end every election early.
            delayNs += 4 * flushNs.getAsLong();
        }
        loop.schedule(Duration.ofNanos(delayNs + loop.random().nextLong(1 + delayNs / 4)), () -> run(task));
    }

    /** The library's own {@code run} logs an exception and goes on with half-changed state, so it is bypassed. */
    private void run(Runnable task) {
        try {
            if (task instanceof RaftNodeStatusAwareTask wrapped) {
                TASK_BODY.invokeExact(wrapped);
            } else {
                task.run();
            }
        } catch (Throwable fatal) {
            loop.fail(fatal);
        }
    }

    private static MethodHandle findTaskBody() {
        try {
            return MethodHandles.privateLookupIn(RaftNodeStatusAwareTask.class, MethodHandles.lookup())
                    .findVirtual(RaftNodeStatusAwareTask.class, "doRun", MethodType.methodType(void.class));
        } catch (ReflectiveOperationException changed) {
            throw new LinkageError("MicroRaft's tasks have changed", changed);
        }
    }
}
