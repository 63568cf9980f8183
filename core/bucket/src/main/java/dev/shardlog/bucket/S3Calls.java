package dev.shardlog.bucket;

import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import software.amazon.awssdk.services.s3.S3AsyncClient;

/** Makes calls at one endpoint. A request sees the SDK's errors. Its caller is on the loop, and sees failures. */
interface S3Calls {
    <T> CompletableFuture<T> call(Function<S3AsyncClient, CompletableFuture<T>> request);
}
