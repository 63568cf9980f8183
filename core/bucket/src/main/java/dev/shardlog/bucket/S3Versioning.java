package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.async.AsyncRequestBody;

/**
 * Finds out whether a bucket keeps deleted objects, and deletes accordingly. A version's id proves nothing: R2 gives one to each put,
 * and keeps none. Any thread may note an answer.
 */
final class S3Versioning {
    private enum Status {
        UNASKED,
        /** The keys lack the right to ask, or the store cannot say. */
        UNSAID,
        OFF,
        ENABLED,
        SUSPENDED
    }

    private final String bucket;
    private Status status = Status.UNASKED;
    private Optional<String> litter = Optional.empty();
    private volatile boolean lastPutNamedVersion;
    private volatile boolean hasSeenNullMarker;

    S3Versioning(String bucket) {
        this.bucket = bucket;
    }

    /** A bucket whose versioning is suspended calls each version "null". */
    static boolean namesVersion(@Nullable String id) {
        return id != null && !id.equals("null");
    }

    void notePut(@Nullable String version) {
        lastPutNamedVersion = namesVersion(version);
    }

    void noteGet(@Nullable Throwable error) {
        if (error != null && S3Errors.isNullMarker(S3Errors.unwrap(error))) {
            hasSeenNullMarker = true;
        }
    }

    /** See {@link Bucket#isVersioned}. */
    CompletableFuture<Boolean> isEnabled(S3Calls store, String unusedKey) {
        return ask(store)
                .thenCompose(said -> said == Status.UNSAID && lastPutNamedVersion
                        ? probe(store, unusedKey)
                        : completedFuture(said == Status.ENABLED));
    }

    /** With versioning suspended, a delete that names no version leaves a marker for good. That is still better than none. */
    CompletableFuture<Done> delete(S3Calls store, List<String> keys) {
        S3Deletes deletes = new S3Deletes(store, bucket);
        return (status == Status.UNASKED ? ask(store).exceptionally(silence -> status) : completedFuture(status))
                .thenCompose(said -> !isSuspended()
                        ? deletes.delete(keys)
                        : deletes.purge(keys)
                                .thenApply(purged -> {
                                    litter = Optional.empty();
                                    return purged;
                                })
                                .exceptionallyCompose(error -> {
                                    Failure refusal = Failure.of(error);
                                    if (refusal.isTransient()) {
                                        throw refusal;
                                    }
                                    litter = Optional.of("the bucket's versioning is suspended, and each delete leaves"
                                            + " a marker; allow s3:DeleteObjectVersion: " + refusal.getMessage());
                                    return deletes.delete(keys);
                                }));
    }

    Optional<String> litter() {
        return litter.filter(words -> isSuspended());
    }

    private boolean isSuspended() {
        return status == Status.SUSPENDED || (status == Status.UNSAID && hasSeenNullMarker && !lastPutNamedVersion);
    }

    private CompletableFuture<Status> ask(S3Calls store) {
        return store.call(s3 -> S3Errors.orElse(
                        s3.getBucketVersioning(request -> request.bucket(bucket))
                                .thenApply(versioning -> switch (versioning.status()) {
                                    case ENABLED -> Status.ENABLED;
                                    case SUSPENDED -> Status.SUSPENDED;
                                    case null, default -> Status.OFF;
                                }),
                        S3Errors::isFinal,
                        Status.UNSAID))
                .thenApply(said -> status = said);
    }

    /** Puts and deletes an object, and looks for what is left: its version, or a marker in its place. */
    private CompletableFuture<Boolean> probe(S3Calls store, String key) {
        return store.call(
                        s3 -> s3.putObject(put -> put.bucket(bucket).key(key), AsyncRequestBody.fromBytes(new byte[1])))
                .thenCompose(stored -> new S3Deletes(store, bucket)
                        .delete(List.of(key))
                        .thenCompose(deleted -> leftTrace(store, key, stored.versionId())))
                .thenCompose(kept -> kept ? completedFuture(true) : leftTrace(store, key, null));
    }

    private CompletableFuture<Boolean> leftTrace(S3Calls store, String key, @Nullable String version) {
        return store.call(s3 -> {
            CompletableFuture<Boolean> found = s3.getObject(
                            get -> get.bucket(bucket).key(key).versionId(version), new WholeBody())
                    .thenApply(bytes -> true);
            return S3Errors.orElse(S3Errors.orElse(found, S3Errors::isDeleteMarker, true), S3Errors::isFinal, false);
        });
    }
}
