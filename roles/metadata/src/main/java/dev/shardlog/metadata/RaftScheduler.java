package dev.shardlog.metadata;

import dev.shardlog.runtime.Loop;
import io.microraft.executor.RaftNodeExecutor;
import io.microraft.impl.task.LeaderElectionTimeoutTask;
import io.microraft.impl.task.PreVoteTimeoutTask;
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

/** Runs MicroRaft on the node's loop. Its timeouts are whole seconds, so each of its seconds lasts one Raft heartbeat. */
final class RaftScheduler implements RaftNodeExecutor {
    /** MicroRaft takes a heartbeat to have come at time 0, so the clock starts long after that. */
    private static final Instant START = Instant.EPOCH.plus(Duration.ofDays(1));

    private static final MethodHandle TASK_BODY = findTaskBody();

    private final Loop loop;
    private final FlushTimes flushes;
    private final RoundTrips trips;
    private final double speed;
    private Runnable afterTask = () -> {};
    private long readAtNs;
    private long raftNs;
    private boolean runNextAtOnce;

    RaftScheduler(Loop loop, FlushTimes flushes, RoundTrips trips) {
        this.trips = trips;
        this.loop = loop;
        this.flushes = flushes;
        this.speed = 1e9 / loop.timings().raftHeartbeat().toNanos();
        this.readAtNs = loop.awakeNs();
    }

    /**
     * Stands still while this node is paused. It runs at down to half speed while this member's disk is slow, since those of the
     * others may well be too, and a member says nothing while it flushes. Slow links slow it further.
     */
    Clock clock() {
        InstantSource fast = () -> {
            double electionNs = loop.timings().election().toNanos();
            double stretch = Math.min(2, 1 + 2 * flushes.usualNs() / electionNs) + 2 * trips.excessNs() / electionNs;
            long nowNs = loop.awakeNs();
            raftNs += (long) ((nowNs - readAtNs) * speed / stretch);
            readAtNs = nowNs;
            return START.plusNanos(raftNs);
        };
        return fast.withZone(ZoneOffset.UTC);
    }

    /** A period in the library's milliseconds. */
    long millisOf(Duration real) {
        return Math.round(real.toNanos() * speed / 1e6);
    }

    /** Sets what runs whenever the library may have changed its state. */
    void afterEachTask(Runnable observer) {
        afterTask = observer;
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
        long delayNs = (long) (unit.toNanos(delay) / speed);
        if (task instanceof LeaderElectionTimeoutTask) {
            // Each voter flushes before it answers. On slow disks a fixed timeout would end every election early.
            delayNs += 4 * flushes.latestNs();
        }
        boolean endsRound = task instanceof LeaderElectionTimeoutTask || task instanceof PreVoteTimeoutTask;
        loop.schedule(Duration.ofNanos(delayNs + loop.random().nextLong(1 + delayNs / 4)), () -> {
            if (endsRound && trips.excessNs() > 0) {
                // Candidates that stand within a round trip of each other split the votes.
                runAfterTrips(task, loop.nowNs(), loop.random().nextDouble(2, 6));
            } else {
                run(task);
            }
        });
    }

    /** It measures again and again, since one late answer from a member that was paused must not hold up an election. */
    private void runAfterTrips(Runnable task, long sinceNs, double count) {
        if ((double) (loop.nowNs() - sinceNs) >= count * (double) trips.excessNs()) {
            run(task);
        } else {
            loop.schedule(loop.timings().feedLag(), () -> runAfterTrips(task, sinceNs, count));
        }
    }

    /** The library's own {@code run} logs an exception and goes on with half-changed state, so it is bypassed. */
    private void run(Runnable task) {
        try {
            if (task instanceof RaftNodeStatusAwareTask wrapped) {
                TASK_BODY.invokeExact(wrapped);
            } else {
                task.run();
            }
            afterTask.run();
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
