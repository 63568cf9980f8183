package dev.shardlog.runtime;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** A timeout that is short while answers are quick, and grows until a slow answer gets through. */
public final class GrowingTimeout {
    private final Loop loop;
    private final Duration shortest;
    private final Duration longest;
    private Duration current;

    public GrowingTimeout(Loop loop, Duration shortest, Duration longest) {
        this.loop = loop;
        this.shortest = shortest;
        this.longest = longest;
        this.current = shortest;
    }

    /** Makes one attempt with the present timeout, and lets the next have twice as long as this one took. */
    public <R> CompletableFuture<R> call(Function<Duration, CompletableFuture<R>> attempt) {
        long startNs = loop.nowNs();
        Duration allowed = current;
        return attempt.apply(allowed).whenComplete((answer, error) -> {
            if (error == null || loop.hasElapsed(startNs, allowed)) {
                current = Duration.ofNanos(
                        Math.clamp(2 * (loop.nowNs() - startNs), shortest.toNanos(), longest.toNanos()));
            }
        });
    }
}
