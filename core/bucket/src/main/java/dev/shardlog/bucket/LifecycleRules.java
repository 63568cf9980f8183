package dev.shardlog.bucket;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * What is known of a bucket's lifecycle rules: the verdict on its configuration, and the rules that the store has named in its answers.
 * Those are kept by top folder, since a rule may have a prefix. A get names one too, which shows a rule that was added after the put.
 * Any thread may report an answer.
 */
final class LifecycleRules {
    /** A rule may be removed while its object cannot be read again, or added while the store does not show its rules. */
    private static final Duration MEMORY = Duration.ofMinutes(10);

    private static final String WAY_OUT = "; if no rule can take the cluster's objects, set 'lifecycle_checked: true'";

    /** After so many passing errors in a row, the store counts as one that does not show its rules. */
    private static final int MOST_ERRORS = 8;

    private static final Duration REREAD_PERIOD = Duration.ofSeconds(5);

    /** @param bytes the object has at least so many */
    private record Sighting(String rule, String key, int bytes, boolean isDeleted, long atNs) {
        boolean isRefutedBy(String other, int otherBytes) {
            return isDeleted ? otherBytes >= bytes : other.equals(key);
        }
    }

    private final Map<String, Sighting> byFolder = new ConcurrentHashMap<>();
    private final Loop loop;
    private final boolean areChecked;
    private volatile RuleVerdict configured = RuleVerdict.HARMLESS;
    private volatile Optional<String> unread = Optional.of("the store has not been asked yet");

    /** When the store last showed its rules, if it has. */
    private OptionalLong readAtNs = OptionalLong.empty();

    private int errorsInARow;

    /**
     * @param areChecked whether an operator answers for the rules that cannot be read or understood
     * @param reread gets an object again, to see whether its rule still holds
     */
    LifecycleRules(Loop loop, boolean areChecked, Consumer<String> reread) {
        this.loop = loop;
        this.areChecked = areChecked;
        loop.execute(() ->
                loop.every(REREAD_PERIOD, () -> byFolder.values().forEach(sighting -> reread.accept(sighting.key()))));
    }

    /**
     * A rule may spare some objects of a folder, as by their size. So only the object that showed it can show that it has gone, or,
     * once that is deleted, one that is as large.
     */
    void note(String key, int bytes, @Nullable String rule) {
        byFolder.compute(folderOf(key), (folder, before) -> {
            // Amazon's directory buckets say this of every object.
            if (rule == null || rule.isBlank() || rule.equals("NotImplemented")) {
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

    /** The last verdict stands while the store gives no other, but for a while only if it found no harm. Call it on the loop. */
    CompletableFuture<Done> learn(CompletableFuture<RuleVerdict> asked) {
        return asked.handle((verdict, silence) -> {
            errorsInARow = silence == null ? 0 : Math.min(errorsInARow + 1, MOST_ERRORS);
            if (errorsInARow == MOST_ERRORS && areChecked) {
                accept(configured);
            } else if (silence != null) {
                miss(Failure.of(silence).getMessage() + (errorsInARow == MOST_ERRORS ? WAY_OUT : ""));
            } else if (!(verdict instanceof RuleVerdict.Withheld withheld)) {
                accept(verdict);
            } else if (areChecked) {
                accept(RuleVerdict.HARMLESS);
            } else {
                miss(withheld.why() + ". Allow s3:GetLifecycleConfiguration" + WAY_OUT);
            }
            return Done.DONE;
        });
    }

    private void accept(RuleVerdict verdict) {
        if (verdict.equals(RuleVerdict.HARMLESS) && !configured.equals(verdict)) {
            // The rule has been removed. An object that is still under another shows that at its next put or get.
            byFolder.values().removeIf(Sighting::isDeleted);
        }
        configured = verdict;
        unread = Optional.empty();
        readAtNs = OptionalLong.of(loop.nowNs());
    }

    private void miss(String why) {
        if (readAtNs.isEmpty() || loop.hasElapsed(readAtNs.getAsLong(), MEMORY)) {
            unread = Optional.of(why);
        }
    }

    Optional<String> unread() {
        return unread;
    }

    Optional<String> any() {
        return byFolder.values().stream()
                .filter(sighting -> System.nanoTime() - sighting.atNs() < MEMORY.toNanos())
                .map(Sighting::rule)
                .findFirst()
                .or(() -> switch (configured) {
                    case RuleVerdict.Harmful harm -> Optional.of(harm.words());
                    case RuleVerdict.Unclear doubt when !areChecked -> Optional.of(doubt.words() + WAY_OUT);
                    default -> Optional.empty();
                });
    }

    private static String folderOf(String key) {
        return key.substring(0, key.indexOf('/') + 1);
    }
}
