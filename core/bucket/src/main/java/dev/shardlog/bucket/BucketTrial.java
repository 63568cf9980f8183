package dev.shardlog.bucket;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Takes one small object through its life, to see that the store keeps the contract of {@link Bucket}. The object is
 * asked for before it is put, as a fence is, which shows up a cache of absent keys.
 */
final class BucketTrial {
    private static final int ATTEMPTS = 4;
    private static final Duration PAUSE = Duration.ofMillis(100);
    private static final int BYTES = 16;
    private static final int RANGE_AT = 3;
    private static final int RANGE_BYTES = 5;

    private final Loop loop;
    private final Bucket bucket;
    private final String prefix;

    /** @param node the name of the only node that uses this trial's keys */
    BucketTrial(Loop loop, Bucket bucket, String node) {
        this.loop = loop;
        this.bucket = bucket;
        this.prefix = prefixOf(node);
    }

    /** Each trial deletes what is left there. */
    static String prefixOf(String node) {
        return "trials/" + node + "/";
    }

    /** Whether a key is a trial's, in the cluster's folder or in that of one of its backends. */
    static boolean isScratch(String key) {
        return key.matches("(backends/[^/]+/)?trials/.*");
    }

    /** Fails with the first thing that is wrong. */
    CompletableFuture<Done> run() {
        byte[] contents = new byte[BYTES];
        loop.random().nextBytes(contents);
        byte[] range = Arrays.copyOfRange(contents, RANGE_AT, RANGE_AT + RANGE_BYTES);
        String key = prefix + HexFormat.of().formatHex(contents);
        return bucket.learnRules()
                .thenCompose(done -> deleteLeftovers())
                .thenCompose(done -> expect(null, "finds an object that was never put", () -> bucket.get(key)))
                .thenCompose(done -> attempt("put", () -> bucket.put(key, contents)))
                .thenCompose(done -> expect(contents, "does not return what was just put", () -> bucket.get(key)))
                .thenCompose(done -> expect(
                        range, "does not return the range asked for", () -> bucket.get(key, RANGE_AT, RANGE_BYTES)))
                .thenCompose(done -> expect(
                        contents, "does not end a range at the object's end", () -> bucket.get(key, 0, 2 * BYTES)))
                .thenCompose(done -> putAgain(key, contents))
                .thenCompose(done -> delete(key, ATTEMPTS))
                .thenCompose(done -> bucket.unreadRules().isPresent() ? bucket.learnRules() : Done.now())
                .thenCompose(done -> attempt("ask for versioning", () -> bucket.isVersioned(key + "-versioned")))
                .thenApply(versioned -> {
                    if (versioned) {
                        throw Failure.invalid("it is versioned, so cleanup frees nothing; suspend its versioning");
                    }
                    bucket.expiryProblem().ifPresent(problem -> {
                        throw Failure.invalid(problem);
                    });
                    return Done.DONE;
                });
    }

    /** Going no further without this keeps a bucket that refuses deletes from filling with trials. */
    private CompletableFuture<Done> deleteLeftovers() {
        return attempt("list", () -> bucket.list(prefix, ""))
                .thenCompose(page -> page.items().isEmpty()
                        ? Done.now()
                        : attempt(
                                "delete",
                                () -> bucket.delete(page.items().stream()
                                        .map(Bucket.Item::key)
                                        .toList())));
    }

    /** Retries and fences put a key again. A store may limit how often, but must not forbid it. */
    private CompletableFuture<Done> putAgain(String key, byte[] contents) {
        return attempt(
                "put a key again",
                () -> bucket.put(key, contents).exceptionally(error -> {
                    if (!Failure.of(error).isTransient()) {
                        throw Failure.of(error);
                    }
                    return Done.DONE;
                }));
    }

    /**
     * It names an absent key first, as the repeat of a delete does. A put that had timed out may land after the delete, so one
     * survival proves nothing.
     */
    private CompletableFuture<Done> delete(String key, int attempts) {
        return attempt("delete", () -> bucket.delete(List.of(key + "-absent", key)))
                .thenCompose(done -> attempt("get", () -> bucket.get(key)))
                .thenCompose(found -> {
                    if (found.isPresent() && attempts == 1) {
                        throw Failure.invalid("a get still finds an object that was deleted");
                    }
                    return found.isPresent() ? delete(key, attempts - 1) : Done.now();
                });
    }

    private CompletableFuture<Done> expect(
            byte @Nullable [] bytes, String otherwise, Supplier<CompletableFuture<Optional<byte[]>>> get) {
        return attempt("get", get).thenApply(found -> {
            if (!Arrays.equals(found.orElse(null), bytes)) {
                throw Failure.invalid("a get " + otherwise);
            }
            return Done.DONE;
        });
    }

    private <T> CompletableFuture<T> attempt(String verb, Supplier<CompletableFuture<T>> request) {
        int[] left = {ATTEMPTS};
        return loop.retry(PAUSE, () -> --left[0] > 0, request).exceptionally(error -> {
            Failure failure = Failure.of(error);
            throw new Failure(failure.kind(), "cannot " + verb + ": " + failure.getMessage());
        });
    }
}
