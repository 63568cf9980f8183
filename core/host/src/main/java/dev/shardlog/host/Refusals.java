package dev.shardlog.host;

import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Trigger;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Sends a listener's refusals in order, a share of them for each round of the loop's tasks. Callers that are refused come back at once.
 * If thousands of them stood in the loop's own queue, a write would wait behind them all at each of its steps.
 */
final class Refusals {
    private static final int LEAST_PER_ROUND = 32;

    /** More than the steps of a write, so that all of those together take no longer than one refusal. */
    private static final int MOST_ROUNDS = 16;

    private final Trigger round;

    /** A connection has one at most. */
    private final Queue<Runnable> waiting = new ArrayDeque<>();

    Refusals(Loop loop) {
        this.round = new Trigger(loop, Duration.ZERO, this::sendSome);
    }

    void add(Runnable send) {
        waiting.add(send);
        round.request();
    }

    private void sendSome() {
        int count = Math.min(waiting.size(), Math.max(LEAST_PER_ROUND, waiting.size() / MOST_ROUNDS));
        for (int sent = 0; sent < count; sent++) {
            waiting.remove().run();
        }
        if (!waiting.isEmpty()) {
            // A task would run in this same turn, and a timer lets the loop read its sockets first.
            round.requestAfter(Duration.ofNanos(1));
        }
    }
}
