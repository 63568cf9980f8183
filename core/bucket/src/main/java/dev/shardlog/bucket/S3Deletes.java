package dev.shardlog.bucket;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import org.jspecify.annotations.Nullable;
import software.amazon.awssdk.services.s3.model.DeleteObjectResponse;
import software.amazon.awssdk.services.s3.model.DeleteObjectsResponse;
import software.amazon.awssdk.services.s3.model.ObjectIdentifier;
import software.amazon.awssdk.services.s3.model.S3Error;

/**
 * Deletes keys in a batch, or else one by one. Some stores have no batches. Others fail one that names an absent key, as
 * each repeat of a delete does.
 */
final class S3Deletes {
    private static final int AT_ONCE = 16;

    /** Only retries put a key again, so few keys have more than one. */
    private static final int MOST_VERSIONS = 16;

    private final S3Calls store;
    private final String bucket;

    S3Deletes(S3Calls store, String bucket) {
        this.store = store;
        this.bucket = bucket;
    }

    CompletableFuture<Done> delete(List<String> keys) {
        return delete(keys, null);
    }

    /**
     * Deletes every version of these keys, in a bucket whose versioning is suspended. What was put since then is the version
     * "null". Each key is then looked at, since it may have versions from before.
     */
    CompletableFuture<Done> purge(List<String> keys) {
        return delete(keys, "null").thenCompose(done -> forEach(keys, key -> purgeOlder(key, MOST_VERSIONS)));
    }

    private CompletableFuture<Done> purgeOlder(String key, int left) {
        return store.call(s3 -> S3Errors.orElse(
                        s3.headObject(request -> request.bucket(bucket).key(key))
                                .thenApply(found -> Optional.of(requireNonNullElse(found.versionId(), "null"))),
                        S3Errors::isAbsentKey,
                        Optional.<String>empty()))
                .thenCompose(version -> {
                    if (version.isPresent() && left == 0) {
                        throw Failure.invalid("the store keeps versions of " + key);
                    }
                    return version.isEmpty()
                            ? Done.now()
                            : deleteOne(key, version.get()).thenCompose(done -> purgeOlder(key, left - 1));
                });
    }

    private CompletableFuture<Done> delete(List<String> keys, @Nullable String version) {
        return keys.isEmpty()
                ? Done.now()
                : tryBatch(keys, version)
                        .thenCompose(done -> done ? Done.now() : forEach(keys, key -> deleteOne(key, version)));
    }

    private CompletableFuture<Boolean> tryBatch(List<String> keys, @Nullable String version) {
        List<ObjectIdentifier> objects = keys.stream()
                .map(key ->
                        ObjectIdentifier.builder().key(key).versionId(version).build())
                .toList();
        return store.call(s3 -> S3Errors.orElse(
                s3.deleteObjects(request -> request.bucket(bucket)
                                .delete(delete -> delete.objects(objects).quiet(true)))
                        .thenApply(S3Deletes::isComplete),
                S3Errors::blamesRequest,
                false));
    }

    private static boolean isComplete(DeleteObjectsResponse result) {
        for (S3Error error : result.errors()) {
            if ("AccessDenied".equals(error.code())) {
                throw new Failure(Failure.Kind.DENIED, "the store kept " + error.key() + ": " + error.code());
            }
        }
        return result.errors().isEmpty();
    }

    private static CompletableFuture<Done> forEach(List<String> keys, Function<String, CompletableFuture<Done>> call) {
        CompletableFuture<?> all = Done.now();
        for (List<String> some :
                keys.stream().gather(Gatherers.windowFixed(AT_ONCE)).toList()) {
            all = all.thenCompose(before -> Futures.all(some.stream().map(call).toList()));
        }
        return all.thenApply(deleted -> Done.DONE);
    }

    private CompletableFuture<Done> deleteOne(String key, @Nullable String version) {
        return store.call(s3 -> S3Errors.orElse(
                s3.deleteObject(request -> request.bucket(bucket).key(key).versionId(version))
                        .thenApply(S3Deletes::requireDeleted),
                S3Errors::isAbsentKeyOrVersion,
                Done.DONE));
    }

    private static Done requireDeleted(DeleteObjectResponse result) {
        if (S3Answers.hasBody(result.sdkHttpResponse())) {
            throw Failure.unknown("the store answered a delete with a body, so it may have kept the object");
        }
        return Done.DONE;
    }
}
