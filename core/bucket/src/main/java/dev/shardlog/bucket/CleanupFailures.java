package dev.shardlog.bucket;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Tells health of a step of cleanup that keeps failing. No client notices that until the bucket is full. */
public final class CleanupFailures {
    private static final Duration TOLERATED = Duration.ofSeconds(20);

    /** A step that is not tried again for this long has become another node's, or needless. */
    private static final Duration MEMORY = Duration.ofMinutes(2);

    private record Streak(long firstNs, long lastNs, String reason) {}

    private final Loop loop;
    private final Map<String, Streak> streaks = new TreeMap<>();

    public CleanupFailures(Loop loop) {
        this.loop = loop;
    }

    /** @param step completes the words "cleanup cannot" */
    public <T> CompletableFuture<T> watch(String step, CompletableFuture<T> attempt) {
        return attempt.whenComplete((done, error) -> {
            forgetOld();
            Streak before = streaks.remove(step);
            if (error != null) {
                long firstNs = before == null ? loop.nowNs() : before.firstNs();
                streaks.put(
                        step,
                        new Streak(firstNs, loop.nowNs(), Failure.of(error).getMessage()));
            }
        });
    }

    /** At most one. */
    public List<String> problems() {
        forgetOld();
        return streaks.entrySet().stream()
                .filter(step -> step.getValue().lastNs() - step.getValue().firstNs() >= TOLERATED.toNanos())
                .map(step -> "cleanup cannot " + step.getKey() + ": "
                        + step.getValue().reason())
                .limit(1)
                .toList();
    }

    private void forgetOld() {
        streaks.values().removeIf(streak -> loop.hasElapsed(streak.lastNs(), MEMORY));
    }
}
