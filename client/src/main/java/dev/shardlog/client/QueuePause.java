package dev.shardlog.client;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import org.jspecify.annotations.Nullable;

/** Holds a queue back after a failure: for its producer's backoff, and from the second on also in one of the {@link ResendLines}. */
final class QueuePause {
    /** The least and the most that it waits in a line, should its turn not come sooner. */
    private static final Duration LEAST_IN_LINE = Duration.ofSeconds(1);

    private static final Duration LONGEST_IN_LINE = Duration.ofSeconds(5);

    private final Loop loop;
    private final Router router;
    private final ShardQueue queue;
    private int failures;
    private long failingSinceNs;
    private Loop.@Nullable Timer timer;

    /** What it last waited in line for, until it has logged something. */
    private ResendLines.@Nullable Trouble trouble;

    QueuePause(Loop loop, Router router, ShardQueue queue) {
        this.loop = loop;
        this.router = router;
        this.queue = queue;
    }

    boolean isOn() {
        return timer != null;
    }

    boolean isFailing() {
        return failures > 0;
    }

    /** For a queue that may not send now, though nothing has failed. */
    void rest() {
        waitFor(queue.flow.options.backoff().toNanos(), this::resume);
    }

    void countFailure() {
        if (failures++ == 0) {
            failingSinceNs = loop.nowNs();
        }
    }

    /** @param queuedNs when the queue was given its oldest write */
    void backOff(Failure cause, long queuedNs) {
        ProducerOptions options = queue.flow.options;
        long pauseNs =
                Math.min(options.maxBackoff().toNanos(), options.backoff().toNanos() << Math.min(failures, 20));
        pauseNs -= options.jitter() ? loop.random().nextLong(pauseNs / 2 + 1) : 0;
        countFailure();
        leaveLine();
        waitFor(pauseNs, () -> endBackoff(cause, queuedNs));
        router.paused(queue);
    }

    /** Its trouble may yet be its own, so it waits for the others only a few times as long as it has been failing. */
    private void endBackoff(Failure cause, long queuedNs) {
        if (failures <= 1) {
            resume();
            return;
        }
        long nowNs = loop.nowNs();
        long waitNs = Math.clamp(4 * (nowNs - failingSinceNs), LEAST_IN_LINE.toNanos(), LONGEST_IN_LINE.toNanos());
        long patienceNs = queue.flow.options.patience().toNanos() - (nowNs - queuedNs);
        waitFor(Math.clamp(patienceNs, 0, waitNs), this::resume);
        trouble = new ResendLines.Trouble(queue.shard, String.valueOf(cause.getMessage()));
        router.resendLines.join(trouble, this);
    }

    void succeeded() {
        failures = 0;
        if (trouble != null) {
            router.resendLines.ended(trouble);
            trouble = null;
        }
    }

    /** Forgets the failures, and resumes. */
    void reset() {
        failures = 0;
        resume();
    }

    void resume() {
        leaveLine();
        if (timer != null) {
            timer.cancel();
            timer = null;
        }
        router.resumed(queue);
    }

    private void waitFor(long waitNs, Runnable then) {
        if (timer != null) {
            timer.cancel();
        }
        timer = loop.schedule(Duration.ofNanos(waitNs), then);
    }

    private void leaveLine() {
        if (trouble != null) {
            router.resendLines.leave(trouble, this);
        }
    }
}
