package dev.shardlog.bucket;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/**
 * A reading of a copy in another bucket, and what has passed it so far. A copy counts once its own checksums pass, read from there.
 * The modules that know the objects' layouts do the checking.
 */
public final class ReadBack {
    private static final int ATTEMPTS = 3;
    private static final Duration PAUSE = Duration.ofMillis(400);
    private static final long SCRUB_BYTES_PER_MILLI = 1 << 10;
    private static final long SCRUB_LEAST_REST_MILLIS = 50;

    /** What one checksum covers: it starts at this offset, and lies in these objects. */
    public record Piece(Set<String> keys, long offset) {}

    /** Knows how snapshots are laid out. */
    public interface SnapshotVerifier {
        /** Gives keys to copy again, and none only if the manifest and every file pass. Once those are mended, it may find more. */
        CompletableFuture<Set<String>> unsound(String manifest, ReadBack copy, Worker worker);
    }

    private final Loop loop;
    private final Bucket bucket;
    private final boolean isScrub;
    private final Set<Piece> passed = new HashSet<>();
    private final Set<String> assumed = new HashSet<>();
    private final Set<String> rejected = new TreeSet<>();

    public ReadBack(Loop loop, Bucket bucket) {
        this(loop, bucket, false);
    }

    private ReadBack(Loop loop, Bucket bucket, boolean isScrub) {
        this.loop = loop;
        this.bucket = bucket;
        this.isScrub = isScrub;
    }

    /** One that nobody waits for. It reads at most 1 MiB and 20 objects a second. */
    public static ReadBack scrubbing(Loop loop, Bucket bucket) {
        return new ReadBack(loop, bucket, true);
    }

    public Loop loop() {
        return loop;
    }

    public Bucket bucket() {
        return bucket;
    }

    /**
     * Empty also if the store answers for another key, but keeps failing for this one. It does so for an object that it knows to be
     * damaged, or has moved to cold storage.
     */
    public CompletableFuture<Optional<byte[]>> get(String key) {
        int[] left = {ATTEMPTS};
        return loop.retry(PAUSE, () -> --left[0] > 0, () -> bucket.get(key)).exceptionallyCompose(error -> {
            requireNoOverload(error);
            return bucket.get(key + "-absent")
                    .thenCompose(answering -> bucket.get(key).exceptionally(again -> {
                        requireNoOverload(again);
                        return Optional.empty();
                    }));
        });
    }

    private static void requireNoOverload(Throwable error) {
        if (Failure.of(error).kind() == Failure.Kind.OVERLOADED) {
            throw Failure.of(error);
        }
    }

    /** Call it after each object, with no memory in hand. */
    public CompletableFuture<Done> rest(long readBytes) {
        return isScrub
                ? loop.sleep(Duration.ofMillis(Math.max(SCRUB_LEAST_REST_MILLIS, readBytes / SCRUB_BYTES_PER_MILLI)))
                : Done.now();
    }

    public boolean hasPassed(Piece piece) {
        return passed.contains(piece) || assumed.containsAll(piece.keys());
    }

    public void pass(Piece piece) {
        passed.add(piece);
    }

    /** Takes it that these objects have passed an earlier reading. */
    public void assume(Collection<String> keys) {
        assumed.addAll(keys);
    }

    /** Whatever lies in these objects has to pass again. */
    public void forget(Set<String> keys) {
        if (!keys.isEmpty()) {
            assumed.removeAll(keys);
            passed.removeIf(piece -> !Collections.disjoint(keys, piece.keys()));
        }
    }

    /** Forgets all that lies in other objects. */
    public void retain(Set<String> keys) {
        assumed.retainAll(keys);
        passed.removeIf(piece -> !keys.containsAll(piece.keys()));
    }

    /** Notes an object that should be copied again. */
    public void reject(String key) {
        rejected.add(key);
    }

    /** Those since the last call. */
    public List<String> takeRejected() {
        List<String> keys = List.copyOf(rejected);
        rejected.clear();
        return keys;
    }
}
