package dev.shardlog.bucket;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** For a folder that a node keeps in another bucket, the tests that {@link CheckedBucket} makes of the cluster's own. */
public final class SecondBucket {
    /** Only this folder has it, so it shows which endpoints lead there. */
    private static final String LABEL = "mirror/label";

    private static final Duration PAUSE = Duration.ofMillis(100);

    private final Loop loop;
    private final Bucket folder;
    private final String tester;
    private final ProvedEndpoints endpoints;

    /** From now on, the folder's calls take only endpoints that {@link #findEndpoints} has proved, if there are any. */
    public SecondBucket(Loop loop, Bucket folder, String node) {
        this.loop = loop;
        this.folder = folder;
        // The folder may become that of a cluster whose nodes have the same names.
        this.tester = "mirror-" + node;
        this.endpoints = new ProvedEndpoints(loop, folder, new FreshObject(loop, folder, tester));
    }

    public boolean usesAllEndpoints() {
        return endpoints.areAllUsed();
    }

    public CompletableFuture<Done> findEndpoints() {
        return endpoints.find(LABEL);
    }

    /** Fails with the first thing that is wrong. It labels a folder that is new or has been emptied. */
    public CompletableFuture<Done> test() {
        return findEndpoints()
                .exceptionallyCompose(error -> {
                    if (Failure.of(error).isTransient()) {
                        throw Failure.of(error);
                    }
                    return folder.put(LABEL, new byte[1]).thenCompose(labelled -> findEndpoints());
                })
                .thenCompose(found -> endpoints.requireOneBucket())
                .thenCompose(one -> new BucketTrial(loop, folder, tester).run())
                .thenApply(fit -> {
                    endpoints.refusal().ifPresent(refusal -> {
                        throw refusal;
                    });
                    return fit;
                });
    }

    /** A new client learns that an endpoint is down only from a call that fails there. */
    public static <T> CompletableFuture<T> atAnyEndpoint(
            Loop loop, Bucket client, Supplier<CompletableFuture<T>> call) {
        int[] left = {2 * client.endpoints().size()};
        return loop.retry(PAUSE, () -> --left[0] > 0, call);
    }

    /**
     * Whether two clients of a folder are seen to lead to one bucket, whatever their addresses. Unlike {@link BucketCopy#isOneBucket} it
     * does not wait, and gives false if either does not answer.
     */
    public static CompletableFuture<Boolean> isOneBucket(Loop loop, Bucket own, Bucket other, String node) {
        return new FreshObject(loop, own, "mirror-" + node)
                .isMissedBy(
                        key -> atAnyEndpoint(loop, other, () -> other.get(key)).thenApply(Optional::isPresent), true)
                .thenApply(missed -> !missed);
    }
}
