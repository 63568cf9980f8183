package dev.shardlog.bucket;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * The lifecycle rules that a store has named in its answers, by top folder, since a rule may have a prefix. A get names one too, which
 * shows a rule that was added after the put. Any thread may report an answer.
 */
final class LifecycleRules {
    /** A rule may be removed while its object cannot be read again. */
    private static final Duration MEMORY = Duration.ofMinutes(10);

    private static final Duration REREAD_PERIOD = Duration.ofSeconds(5);

    /** @param bytes the object has at least so many */
    private record Sighting(String rule, String key, int bytes, boolean isDeleted, long atNs) {
        boolean isRefutedBy(String other, int otherBytes) {
            return isDeleted ? otherBytes >= bytes : other.equals(key);
        }
    }

    private final Map<String, Sighting> byFolder = new ConcurrentHashMap<>();
    private volatile Optional<String> configured = Optional.empty();

    /** @param reread gets an object again, to see whether its rule still holds */
    LifecycleRules(Loop loop, Consumer<String> reread) {
        loop.execute(() ->
                loop.every(REREAD_PERIOD, () -> byFolder.values().forEach(sighting -> reread.accept(sighting.key()))));
    }

    /**
     * A rule may spare some objects of a folder, as by their size. So only the object that showed it can show that it has gone, or,
     * once that is deleted, one that is as large.
     */
    void note(String key, int bytes, @Nullable String rule) {
        byFolder.compute(folderOf(key), (folder, before) -> {
            if (rule == null) {
                return before == null || before.isRefutedBy(key, bytes) ? null : before;
            }
            int known = before != null && before.key().equals(key) ? before.bytes() : 0;
            return new Sighting(rule, key, Math.max(known, bytes), false, System.nanoTime());
        });
    }

    /** An object that is absent shows no rule, which says nothing of the others. */
    void noteAbsent(String key) {
        byFolder.computeIfPresent(
                folderOf(key),
                (folder, seen) -> seen.key().equals(key)
                        ? new Sighting(seen.rule(), key, seen.bytes(), true, seen.atNs())
                        : seen);
    }

    /** The last answer stands while the store gives no other. */
    CompletableFuture<Done> learn(CompletableFuture<Optional<String>> harmful) {
        return harmful.handle((rule, silence) -> {
            if (silence == null) {
                configured = rule;
            }
            return Done.DONE;
        });
    }

    Optional<String> any() {
        return byFolder.values().stream()
                .filter(sighting -> System.nanoTime() - sighting.atNs() < MEMORY.toNanos())
                .map(Sighting::rule)
                .findFirst()
                .or(() -> configured);
    }

    private static String folderOf(String key) {
        return key.substring(0, key.indexOf('/') + 1);
    }
}
