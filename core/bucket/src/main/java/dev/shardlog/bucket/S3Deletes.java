package dev.shardlog.bucket;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;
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

    private final S3Calls store;
    private final String bucket;

    S3Deletes(S3Calls store, String bucket) {
        this.store = store;
        this.bucket = bucket;
    }

    CompletableFuture<Done> delete(List<String> keys) {
        return keys.isEmpty() ? Done.now() : tryBatch(keys).thenCompose(done -> done ? Done.now() : deleteEach(keys));
    }

    private CompletableFuture<Boolean> tryBatch(List<String> keys) {
        List<ObjectIdentifier> objects = keys.stream()
                .map(key -> ObjectIdentifier.builder().key(key).build())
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

    private CompletableFuture<Done> deleteEach(List<String> keys) {
        CompletableFuture<?> all = Done.now();
        for (List<String> some :
                keys.stream().gather(Gatherers.windowFixed(AT_ONCE)).toList()) {
            all = all.thenCompose(
                    before -> Futures.all(some.stream().map(this::deleteOne).toList()));
        }
        return all.thenApply(deleted -> Done.DONE);
    }

    private CompletableFuture<Done> deleteOne(String key) {
        return store.call(s3 -> S3Errors.orElse(
                s3.deleteObject(request -> request.bucket(bucket).key(key)).thenApply(S3Deletes::requireDeleted),
                S3Errors::isAbsentKey,
                Done.DONE));
    }

    private static Done requireDeleted(DeleteObjectResponse result) {
        if (S3Answers.hasBody(result.sdkHttpResponse())) {
            throw Failure.unknown("the store answered a delete with a body, so it may have kept the object");
        }
        return Done.DONE;
    }
}
