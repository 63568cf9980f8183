package dev.shardlog.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Lets one sync serve all the messages of a {@link Beat}. A burst is a run of requests that each came before the one before was answered.
 * A sync waits until as many have come as in each of the last two bursts, so a caller that waits for each answer never waits here.
 */
public final class Burst {
    /** About how far apart the messages of one beat arrive on busy machines. */
    private static final Duration LONGEST_WAIT = Duration.ofMillis(1);

    private final Trigger sync;
    private CompletableFuture<?> lastAnswer = Done.now();
    private long arrived;
    private long lastSize;
    private long expected;

    public Burst(Trigger sync) {
        this.sync = sync;
    }

    /** Takes the answer that a request is going to get. Unless a sync is under way, it asks for one. */
    public void add(CompletableFuture<?> answer, boolean isSyncing) {
        if (lastAnswer.isDone()) {
            expected = Math.min(arrived, lastSize);
            lastSize = arrived;
            arrived = 0;
        }
        lastAnswer = answer;
        arrived++;
        if (!isSyncing) {
            sync.requestAfter(arrived < expected ? LONGEST_WAIT : Duration.ZERO);
            if (arrived == expected && expected > 1) {
                sync.hurry();
            }
        }
    }
}
