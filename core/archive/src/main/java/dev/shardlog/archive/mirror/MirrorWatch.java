package dev.shardlog.archive.mirror;

import dev.shardlog.archive.MirrorMarks;
import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.SecondBucket;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.MirrorProgress;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One service's watch over the mirror's bucket, which goes on whether or not the copy gets anywhere. It answers a promotion, stops the
 * cluster once that is replaced, and tests the bucket as often as the cluster's own is.
 */
final class MirrorWatch {
    private static final Duration LOOK_PERIOD = Duration.ofSeconds(2);
    private static final Duration TRIAL_PERIOD = Duration.ofSeconds(20);

    /** The mirror must go on while the cluster's own bucket is silent. */
    private static final Duration COMPARISON_PATIENCE = Duration.ofSeconds(3);

    /** Besides the holder of the claim, so many services look out for a promotion. */
    private static final int LOOKOUTS = 3;

    private final MirrorContext context;
    private final Loop loop;
    private final String node;
    private final long since;
    private final byte[] description;
    private final MirrorMarks marks;
    private final SecondBucket bucket;

    private MirrorAccess.@Nullable Folder clusters;
    private CompletableFuture<Done> trial = Done.now();
    private long triedNs;
    private Optional<String> fault = Optional.empty();
    private boolean isOwnBucket;
    private boolean stopped;

    /** @param since as in {@link Mirror#since} */
    MirrorWatch(MirrorContext context, String node, long since, byte[] description, Bucket folder) {
        this.context = context;
        this.loop = context.loop();
        this.node = node;
        this.since = since;
        this.description = description;
        this.marks = new MirrorMarks(loop, folder);
        this.bucket = new SecondBucket(loop, folder, node);
        this.triedNs = loop.nowNs();
        repeat(this::lookOut);
        repeat(this::testIfDue);
    }

    static boolean isLookout(ClusterState state, String node) {
        return MirrorProgress.of(state).claim().node().equals(node)
                || Mirror.keepers(state).stream()
                        .limit(LOOKOUTS)
                        .anyMatch(keeper -> keeper.name().equals(node));
    }

    /** It takes the two for different buckets unless both answer soon. */
    static CompletableFuture<Boolean> isOwnBucket(MirrorContext context, Bucket clusters, String node) {
        return context.loop()
                .within(
                        COMPARISON_PATIENCE,
                        "comparing the buckets",
                        SecondBucket.isOneBucket(context.loop(), context.source(), clusters, node))
                .exceptionally(error -> {
                    var _ = Failure.of(error);
                    return false;
                });
    }

    /** Why the last trial found the bucket unfit. */
    Optional<String> fault() {
        return fault;
    }

    /** Throws if the cluster has moved into the mirror's bucket, where that is no second copy. */
    void requireSecondBucket() {
        if (isOwnBucket) {
            throw MirrorAccess.ownBucket().as(MirrorMarks.LOST);
        }
    }

    void stop() {
        stopped = true;
        if (clusters != null) {
            clusters.close().run();
        }
    }

    /** Fails with the first thing that is wrong with the bucket. Trials share their keys, so a caller joins one that is under way. */
    CompletableFuture<Done> test() {
        if (stopped) {
            throw Failure.retryable("the mirror has changed");
        }
        if (trial.isDone()) {
            triedNs = loop.nowNs();
            clusters = clusters == null ? context.access().openClusters(description) : clusters;
            trial = isOwnBucket(context, clusters.bucket(), node)
                    .thenCompose(isOwn -> {
                        // A move is not undone without a restart of this service, or a new order.
                        isOwnBucket |= isOwn;
                        requireSecondBucket();
                        return bucket.test();
                    })
                    .whenComplete((fit, error) -> {
                        if (error == null || !Failure.of(error).isTransient()) {
                            fault = Optional.ofNullable(error)
                                    .map(unfit -> Failure.of(unfit).getMessage());
                        }
                    });
        }
        return trial;
    }

    private void repeat(Supplier<CompletableFuture<?>> step) {
        loop.execute(() -> {
            if (!stopped) {
                loop.after(
                        Done.now().thenCompose(now -> isCurrent() ? step.get().thenApply(done -> now) : Done.now()),
                        () -> loop.schedule(LOOK_PERIOD, () -> repeat(step)));
            }
        });
    }

    private boolean isCurrent() {
        return Mirror.since(context.metadata().state()) == since;
    }

    /** A promoted mirror's folder is another cluster's, so nothing is put there. */
    private CompletableFuture<?> testIfDue() {
        MirrorProgress progress = MirrorProgress.of(context.metadata().state());
        if (progress.promoted() || !progress.claim().node().equals(node)) {
            fault = Optional.empty();
        } else if (loop.hasElapsed(triedNs, TRIAL_PERIOD)) {
            return test();
        }
        return bucket.usesAllEndpoints() ? Done.now() : bucket.findEndpoints();
    }

    private CompletableFuture<?> lookOut() {
        ClusterState state = context.metadata().state();
        if (Mirror.isReplaced(state) || !isLookout(state, node)) {
            return Done.now();
        }
        if (state.format() >= Mirror.STOP_LEVEL) {
            // Slow metadata must not hold up a sign of life.
            loop.detach(marks.isReplaced()
                    .thenCompose(is -> is
                            ? context.metadata().commit(Mirror.replaced(state)).thenApply(stop -> Done.DONE)
                            : Done.now()));
        }
        return marks.isAskedForSignOfLife().thenCompose(asked -> asked ? marks.giveSignOfLife() : Done.now());
    }
}
