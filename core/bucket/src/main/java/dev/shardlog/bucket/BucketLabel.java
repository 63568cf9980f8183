package dev.shardlog.bucket;

import static dev.shardlog.runtime.Register.MOVING;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Register;
import java.util.Arrays;
import java.util.HexFormat;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Tells the cluster's bucket from any other, and from itself once it has been emptied. The right one holds the key
 * {@code _label/ID}, and the metadata holds the id.
 *
 * <p>The label is stored first and recorded second, so a crash leaves at most a stray label, and of two nodes with
 * different buckets only one wins. The id is in the key, so damage to the object's bytes does not matter. The key sorts
 * before all others, so whatever empties a bucket in the order of a listing takes the label first.
 *
 * <p>A copy of the bucket has the label too. So with its first data, a run {@linkplain #renew renews} the
 * label, and every copy that was made before that run is a wrong bucket from then on.
 */
public final class BucketLabel {

    public static final String PREFIX = "_label/";
    private static final byte[] CONTENTS = {'S', 'L', 'L', 'B', 0, 0, 0, 1};

    private final Bucket bucket;
    private final Register record;
    private final Supplier<List<String>> expected;
    private final Supplier<CompletableFuture<Boolean>> wasLeft;
    private final String proposal;
    private final ProvedEndpoints endpoints;

    /** The id that was recorded when this run first looked, or empty if none was. */
    private @Nullable String inherited;

    /** The key of the label that was last found. */
    private String verified = "";

    private @Nullable CompletableFuture<Done> prepared;

    BucketLabel(Loop loop, Bucket bucket, BucketUse use, ProvedEndpoints endpoints) {
        this.bucket = bucket;
        this.record = use.record();
        this.expected = use.expected();
        this.wasLeft = use.wasLeft();
        this.endpoints = endpoints;
        this.proposal = HexFormat.of().toHexDigits(loop.random().nextLong());
    }

    /** Gives the label's key. It fails transiently while it cannot tell, and otherwise if the bucket is wrong. */
    CompletableFuture<String> verify() {
        return recordedKey().thenCompose(label -> endpoints.find(label).thenApply(found -> verified = label));
    }

    /** Whether the recorded label is one that this run has found or stored. It asks the store nothing. */
    CompletableFuture<Boolean> isKnown() {
        return record.read()
                .thenApply(id -> id.isEmpty() || id.get().equals(proposal) || verified.equals(PREFIX + id.get()));
    }

    /** Whether the bucket had no label when this run began, so that no earlier copy has one. */
    boolean isFirst() {
        return "".equals(inherited);
    }

    /** Whether an endpoint that is in use still shows it. */
    CompletableFuture<Boolean> isPresent() {
        return recordedKey().thenCompose(label -> exists(bucket, label));
    }

    /** Stores the next label ahead of its use, so that a first write need not wait for that. */
    CompletableFuture<Done> prepare() {
        if (prepared == null || prepared.isCompletedExceptionally()) {
            prepared = isFirst()
                    ? Done.now()
                    : isPresent()
                            .thenCompose(present -> present
                                    ? store(bucket, proposal)
                                    : failedFuture(Failure.retryable("it lacks its label")));
        }
        return prepared;
    }

    /** The key of the next label, once it is stored. No copy of the bucket from before this run has it. */
    CompletableFuture<String> next() {
        return prepare().thenApply(done -> PREFIX + proposal);
    }

    /**
     * Records the next label, unless some node has since this run began. If it gives false, that one's must be verified.
     *
     * @param isCurrent fails if this bucket must not displace the one that has the present label
     */
    CompletableFuture<Boolean> renew(Supplier<CompletableFuture<Done>> isCurrent) {
        return record.read()
                .thenCompose(id -> id.equals(Optional.ofNullable(inherited))
                        ? requirePrepared()
                                .thenCombine(isCurrent.get(), (stored, current) -> stored)
                                .thenCompose(done -> record.replace(inherited, proposal))
                        : completedFuture(id.orElse("")))
                .thenApply(proposal::equals);
    }

    /** The bucket may have been emptied and mended, or restored, since the next label was stored. */
    private CompletableFuture<Done> requirePrepared() {
        return prepare().thenCompose(done -> exists(bucket, PREFIX + proposal)).thenCompose(present -> {
            if (!present) {
                prepared = null;
            }
            return prepare();
        });
    }

    public static CompletableFuture<Boolean> isIn(Bucket bucket, String id) {
        return exists(bucket, PREFIX + id);
    }

    /** Whether an operator has put a file of their own under a label's key, and so accepted whatever the bucket lacks. */
    static CompletableFuture<Boolean> wasStoredByHand(Bucket bucket, String id) {
        return bucket.get(PREFIX + id).thenApply(found -> found.isPresent() && !Arrays.equals(found.get(), CONTENTS));
    }

    public static CompletableFuture<Done> store(Bucket bucket, String id) {
        return bucket.putInReserve(PREFIX + id, CONTENTS);
    }

    static Failure lacking(String subject, String label) {
        if (label.startsWith(PREFIX + MOVING)) {
            return Failure.conflict("'move-bucket' has closed it; if that command has stopped, repeat it");
        }
        return Failure.conflict(subject + " lacks the cluster's label " + label
                + ", so it is an old copy or the wrong bucket, or has been emptied");
    }

    /** A store cannot serve an object whose every copy is damaged, but still lists it. */
    static CompletableFuture<Boolean> exists(Bucket bucket, String label) {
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
        return record.read()
                .thenCompose(id -> {
                    inherited = inherited == null ? id.orElse("") : inherited;
                    return id.isPresent() ? completedFuture(id.get()) : adopt();
                })
                .thenApply(PREFIX::concat);
    }

    private CompletableFuture<String> adopt() {
        List<String> prefixes = expected.get();
        return (prefixes.isEmpty() ? Done.now() : requireAnyOf(prefixes, 0))
                .thenCompose(done -> wasLeft.get())
                .thenCompose(left -> left
                        ? failedFuture(
                                Failure.conflict(
                                        "the cluster has left it by 'move-bucket'; name the present bucket in this node's node.yaml"))
                        : bucket.put(PREFIX + proposal, CONTENTS))
                .thenCompose(done -> record.replace(null, proposal))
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
