package dev.shardlog.bucket;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/**
 * Keeps a node that has slept from confirming data until it has heard from the cluster. The others may have gone on in a copy of
 * the bucket meanwhile, and would have fenced it only there.
 */
final class Awakening {
    /** No node starts on a copy in less. */
    private static final Duration SLEEP = Duration.ofSeconds(2);

    private static final Duration PATIENCE = Duration.ofSeconds(5);

    private final Loop loop;
    private final BucketUse use;
    private final BucketSharers sharers;
    private long pausedNs;
    private int sleeps;
    private int sleepsSettled;

    Awakening(Loop loop, BucketUse use, BucketSharers sharers) {
        this.loop = loop;
        this.use = use;
        this.sharers = sharers;
        this.pausedNs = loop.pausedNs();
    }

    /**
     * Call it now and then, so that short stalls do not add up to a sleep, and so that an idle node has its news before the metadata
     * next fails.
     */
    void tend() {
        notice();
        int asOf = sleeps;
        if (sleepsSettled < asOf) {
            loop.detach(use.record().catchUp().thenRun(() -> settle(asOf)));
        }
    }

    private void settle(int asOf) {
        sleepsSettled = Math.max(sleepsSettled, asOf);
    }

    private void notice() {
        long nowNs = loop.pausedNs();
        sleeps += nowNs - pausedNs >= SLEEP.toNanos() ? 1 : 0;
        pausedNs = nowNs;
    }

    /** After a sleep, it waits until the node's metadata is current, or every other user of the bucket finds what was just put. */
    CompletableFuture<Done> requireNews(String key) {
        notice();
        int asOf = sleeps;
        if (sleepsSettled == asOf) {
            return Done.now();
        }
        CompletableFuture<Done> heard = new CompletableFuture<>();
        loop.detach(use.record().catchUp().thenApply(heard::complete));
        if (!use.isSharerDown().getAsBoolean() && !use.sharers().get().isEmpty()) {
            loop.detach(sharers.allFind(key).thenApply(agreed -> agreed && heard.complete(Done.DONE)));
        }
        return loop.within(PATIENCE, "the cluster", heard)
                .exceptionally(silence -> {
                    throw Failure.retryable(
                            "this node has slept, and has not heard since which bucket the cluster uses");
                })
                .thenCompose(done -> {
                    settle(asOf);
                    return requireNews(key);
                });
    }
}
