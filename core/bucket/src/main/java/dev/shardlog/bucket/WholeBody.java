package dev.shardlog.bucket;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.jspecify.annotations.Nullable;
import org.reactivestreams.Subscriber;
import org.reactivestreams.Subscription;
import software.amazon.awssdk.core.async.AsyncResponseTransformer;
import software.amazon.awssdk.core.async.SdkPublisher;
import software.amazon.awssdk.services.s3.model.GetObjectResponse;

/**
 * Collects the body of one GET in an array of the length that the store announced. The SDK's own {@code toBytes} grows
 * a buffer and then copies it, which allocates nearly four times as much.
 */
final class WholeBody implements AsyncResponseTransformer<GetObjectResponse, byte[]>, Subscriber<ByteBuffer> {
    private final CompletableFuture<byte[]> result = new CompletableFuture<>();
    private byte[] body = new byte[0];
    private volatile int filled;
    private final CompletableFuture<Done> stalled = new CompletableFuture<>();
    private Loop.@Nullable Timer watch;
    private long announced = -1;

    /** Gives the get up when no byte has come for a whole period. It belongs to the loop, as {@link #unwatch} does. */
    void watch(Loop loop, Duration period) {
        int before = filled;
        watch = loop.schedule(period, () -> {
            if (filled == before) {
                stalled.complete(Done.DONE);
            } else {
                watch(loop, period);
            }
        });
    }

    void unwatch() {
        if (watch != null) {
            watch.cancel();
        }
    }

    /** Returns the SDK's future of this get. Failing that closes its connection. */
    CompletableFuture<byte[]> failedWhenStalled(CompletableFuture<byte[]> get) {
        var _ = stalled.thenRun(
                () -> get.completeExceptionally(new TimeoutException("no byte of the object came in time")));
        return get;
    }

    @Override
    public CompletableFuture<byte[]> prepare() {
        return result;
    }

    @Override
    public void onResponse(GetObjectResponse response) {
        Long length = response.contentLength();
        announced = length == null ? -1 : length;
        body = new byte[Math.clamp(announced, 0, S3Bucket.MAX_OBJECT_BYTES)];
    }

    @Override
    public void onStream(SdkPublisher<ByteBuffer> publisher) {
        publisher.subscribe(this);
    }

    @Override
    public void exceptionOccurred(Throwable error) {
        result.completeExceptionally(error);
    }

    @Override
    public void onSubscribe(Subscription subscription) {
        subscription.request(Long.MAX_VALUE);
    }

    @Override
    public void onNext(ByteBuffer piece) {
        int length = piece.remaining();
        if (length > body.length - filled) {
            body = Arrays.copyOf(body, Math.max(filled + length, 2 * body.length));
        }
        int at = filled;
        piece.get(body, at, length);
        filled = at + length;
    }

    @Override
    public void onError(Throwable error) {
        result.completeExceptionally(error);
    }

    @Override
    public void onComplete() {
        if (filled < announced) {
            result.completeExceptionally(Failure.unknown("the store cut an object short"));
        } else {
            result.complete(filled == body.length ? body : Arrays.copyOf(body, filled));
        }
    }
}
