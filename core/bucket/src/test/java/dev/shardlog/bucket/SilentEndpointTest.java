package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.failedFuture;
import static java.util.concurrent.CompletableFuture.supplyAsync;
import static java.util.concurrent.TimeUnit.MINUTES;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.host.EventLoop;
import dev.shardlog.runtime.Failure;
import java.net.URI;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.function.Supplier;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;

/** The client with two endpoints, of which one never answers. No call leaves the process. */
class SilentEndpointTest {
    private static final URI SILENT = URI.create("http://silent.invalid");
    private static final URI ANSWERING = URI.create("http://answering.invalid");

    private final EventLoop loop = new EventLoop("client", Throwable::printStackTrace);
    private final Semaphore unanswered = new Semaphore(0);
    private final S3Bucket bucket = new S3Bucket(
            loop,
            new BucketConfig(List.of(SILENT, ANSWERING), "us-east-1", "logs", new BucketConfig.Keys("a", "b")),
            "c",
            Duration.ofDays(1),
            new S3Bucket.Route() {
                @Override
                public <T> CompletableFuture<T> carry(
                        URI endpoint, Duration timeout, Supplier<CompletableFuture<T>> call) {
                    if (endpoint.equals(ANSWERING)) {
                        return failedFuture(Failure.retryable("an answer"));
                    }
                    unanswered.release();
                    return new CompletableFuture<>();
                }
            });

    @AfterEach
    void stop() {
        bucket.close();
        loop.close();
    }

    /** Makes so many calls at once, and gives how many the silent endpoint has had that were not counted before. */
    private int callsToSilentAmong(int calls) {
        return supplyAsync(
                        () -> {
                            for (int call = 0; call < calls; call++) {
                                loop.detach(bucket.get("key"));
                            }
                            return unanswered.drainPermits();
                        },
                        loop)
                .join();
    }

    @Test
    void aSilentEndpointGetsOnlyProbesOnceItsCallsHaveWaited() throws InterruptedException {
        assertThat(callsToSilentAmong(4)).isPositive();
        assertThat(unanswered.tryAcquire(1, MINUTES)).as("a probe").isTrue();
        assertThat(callsToSilentAmong(40)).isZero();
    }
}
