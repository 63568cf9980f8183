package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.core.async.AsyncRequestBody;
import software.amazon.awssdk.services.s3.model.BucketVersioningStatus;

/** Finds out whether a bucket keeps deleted objects. A version's id proves nothing: R2 gives one to each put, and keeps none. */
final class S3Versioning {
    private final S3Calls store;
    private final String bucket;

    S3Versioning(S3Calls store, String bucket) {
        this.store = store;
        this.bucket = bucket;
    }

    /** A bucket whose versioning is suspended calls each version "null". */
    static boolean namesVersion(@Nullable String id) {
        return id != null && !id.equals("null");
    }

    /** Empty without the right to ask, or in a store that cannot say. */
    CompletableFuture<Optional<Boolean>> ask() {
        return store.call(s3 -> S3Errors.orElse(
                s3.getBucketVersioning(request -> request.bucket(bucket))
                        .thenApply(versioning -> Optional.of(versioning.status() == BucketVersioningStatus.ENABLED)),
                S3Errors::isFinal,
                Optional.empty()));
    }

    /** Puts and deletes an object, and looks for what is left: its version, or a marker in its place. */
    CompletableFuture<Boolean> probe(String key) {
        return store.call(
                        s3 -> s3.putObject(put -> put.bucket(bucket).key(key), AsyncRequestBody.fromBytes(new byte[1])))
                .thenCompose(stored -> new S3Deletes(store, bucket)
                        .delete(List.of(key))
                        .thenCompose(deleted -> leftTrace(key, stored.versionId())))
                .thenCompose(kept -> kept ? completedFuture(true) : leftTrace(key, null));
    }

    private CompletableFuture<Boolean> leftTrace(String key, @Nullable String version) {
        return store.call(s3 -> {
            CompletableFuture<Boolean> found = s3.getObject(
                            get -> get.bucket(bucket).key(key).versionId(version), new WholeBody())
                    .thenApply(bytes -> true);
            return S3Errors.orElse(S3Errors.orElse(found, S3Errors::isDeleteMarker, true), S3Errors::isFinal, false);
        });
    }
}
