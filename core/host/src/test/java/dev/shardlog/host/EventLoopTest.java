package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Timings;
import io.netty.channel.IoHandle;
import io.netty.channel.IoHandler;
import io.netty.channel.IoHandlerContext;
import io.netty.channel.IoRegistration;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EventLoopTest {
    private final CompletableFuture<Throwable> fatal = new CompletableFuture<>();
    private final EventLoop loop = new EventLoop("test", fatal::complete);

    @AfterEach
    void close() {
        loop.close();
    }

    @Test
    void periodicTasksDriftOntoSharedWakeUpsAndNoPauseIsCutShort() {
        long shortNs = Duration.ofMillis(25).toNanos();
        for (long periodNs : new long[] {shortNs, 3 * shortNs, 40 * shortNs}) {
            long nowNs = -987_654_321_123L;
            for (int run = 0; run < 40; run++) {
                nowNs += 100_000;
                long pauseNs = EventLoop.pauseNs(periodNs, nowNs);
                assertThat(pauseNs).isBetween(periodNs, periodNs * 33 / 32);
                nowNs += pauseNs;
            }
            assertThat(nowNs % (shortNs * 33 / 32)).isZero();
        }
    }

    @Test
    void aWorkersFailureComesBackOnTheLoop() {
        CompletableFuture<Thread> where = loop.call(() -> loop.worker("disk")
                .run(() -> {
                    throw Failure.retryable("later");
                })
                .handle((value, error) -> Thread.currentThread()));
        assertThat(where.join()).isEqualTo(loop.call(Thread::currentThread));
        assertThat(fatal).isNotDone();
    }

    @Test
    void aWorkerIsFreedWhileTheLoopIsHeldUp() {
        CompletableFuture<Integer> result = new CompletableFuture<>();
        Semaphore freed = new Semaphore(0);
        assertThat(loop.call(() -> {
                    loop.worker("search").start(() -> 7, result, freed::release);
                    freed.acquire();
                    return result.isDone();
                }))
                .isFalse();
        assertThat(result.join()).isEqualTo(7);
    }

    @Test
    void nothingRunsAfterAFailedSync() {
        IOException failedSync = new IOException("fsync");
        CompletableFuture<?> sync = loop.worker("disk").run(() -> {
            throw failedSync;
        });
        assertThat(fatal.join()).isSameAs(failedSync);
        AtomicBoolean ran = new AtomicBoolean();
        loop.execute(() -> ran.set(true));
        assertThat(loop.call(ran::get)).isFalse();
        assertThat(sync).isNotDone();
    }

    @Test
    void aTurnThatSkipsItsSocketsDoesNotCountAsCatchingUp() {
        SteppedIo io = new SteppedIo();
        try (EventLoop stepped = new EventLoop("stepped", Timings.DEFAULT, fatal::complete, executor -> io);
                io) {
            stepped.execute(() -> {});
            io.begun.acquireUninterruptibly();
            long beforeNs = stepped.caughtUpNs();
            for (int connection = 0; connection < 20; connection++) {
                stepped.noteAccept();
                io.endTurn(1);
                io.endTurn(0);
            }
            assertThat(stepped.caughtUpNs()).as("in a backlog").isEqualTo(beforeNs);

            for (int turn = 0; turn < 20; turn++) {
                io.endTurn(0);
            }
            assertThat(stepped.caughtUpNs() - beforeNs).as("when idle").isPositive();
        }
    }

    /** Holds the loop in each turn's IO, until the test says how many events that had. */
    private static final class SteppedIo implements IoHandler, AutoCloseable {
        final Semaphore begun = new Semaphore(0);
        private final Semaphore ended = new Semaphore(0);
        private volatile int events;

        /** Returns once the next turn has begun. */
        void endTurn(int found) {
            events = found;
            ended.release();
            begun.acquireUninterruptibly();
        }

        @Override
        public int run(IoHandlerContext context) {
            begun.release();
            ended.acquireUninterruptibly();
            return events;
        }

        @Override
        public IoRegistration register(IoHandle handle) {
            throw new UnsupportedOperationException();
        }

        @Override
        public void wakeup() {}

        @Override
        public boolean isCompatible(Class<? extends IoHandle> type) {
            return false;
        }

        @Override
        public void close() {
            ended.release(Integer.MAX_VALUE);
        }
    }
}
