package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Register;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the cluster's bucket from any other, and from itself once it has been emptied. The right one holds the key
 * {@code _label/ID}, and the metadata holds the id.
 *
 * <p>The label is stored first and recorded second, so a crash leaves at most a stray label, and of two nodes with
 * different buckets only one wins. Once an id is recorded, no node ever stores a label again. The id is in the key, so
 * damage to the object's bytes does not matter. The key sorts before all others, so whatever empties a bucket in the
 * order of a listing takes the label first.
 */
final class BucketLabel {
    private static final String PREFIX = "_label/";
    private static final byte[] CONTENTS = {'S', 'L', 'L', 'B', 0, 0, 0, 1};

    private final Bucket bucket;
    private final Register record;
    private final Supplier<List<String>> expected;
    private final String proposal;
    private @Nullable String key;

    BucketLabel(Loop loop, Bucket bucket, Register record, Supplier<List<String>> expected) {
        this.bucket = bucket;
        this.record = record;
        this.expected = expected;
        this.proposal = HexFormat.of().toHexDigits(loop.random().nextLong());
    }

    /** Gives the label's key. It fails transiently while it cannot tell, and otherwise if the bucket is wrong. */
    CompletableFuture<String> verify() {
        return recordedKey()
                .thenCompose(label -> exists(label).thenApply(found -> {
                    if (!found) {
                        throw Failure.conflict("it lacks the cluster's label " + label
                                + ", so it is the wrong bucket, or has been emptied");
                    }
                    return label;
                }));
    }

    /** A store cannot serve an object whose every copy is damaged, but still lists it. */
    private CompletableFuture<Boolean> exists(String label) {
        return bucket.get(label).thenApply(found -> found.isPresent()).exceptionallyCompose(error -> {
            Failure failure = Failure.of(error);
            if (!failure.isTransient()) {
                throw failure;
            }
            return bucket.isListed(label).thenApply(listed -> {
                if (!listed) {
                    throw failure;
                }
                return true;
            });
        });
    }

    private CompletableFuture<String> recordedKey() {
        if (key != null) {
            return completedFuture(key);
        }
        return record.read()
                .thenCompose(id -> id.isPresent() ? completedFuture(id.get()) : adopt())
                .thenApply(id -> {
                    key = PREFIX + id;
                    return key;
                });
    }

    private CompletableFuture<String> adopt() {
        List<String> prefixes = expected.get();
        return (prefixes.isEmpty() ? Done.now() : requireAnyOf(prefixes, 0))
                .thenCompose(done -> bucket.put(PREFIX + proposal, CONTENTS))
                .thenCompose(done -> record.propose(proposal))
                .thenCompose(id -> id.equals(proposal)
                        ? completedFuture(id)
                        : bucket.delete(List.of(PREFIX + proposal)).thenApply(done -> id));
    }

    /** A cluster that is older than labels knows its bucket by what it has stored there. */
    private CompletableFuture<Done> requireAnyOf(List<String> prefixes, int from) {
        if (from == prefixes.size()) {
            throw Failure.conflict("it has nothing under " + prefixes.getFirst()
                    + ", where the cluster has stored objects, so it is the wrong bucket, or has been emptied");
        }
        return bucket.list(prefixes.get(from), "")
                .thenCompose(page -> page.items().isEmpty() ? requireAnyOf(prefixes, from + 1) : Done.now());
    }
}
