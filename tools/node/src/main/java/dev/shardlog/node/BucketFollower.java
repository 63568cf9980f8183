package dev.shardlog.node;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.backends.BucketRecord;
import dev.shardlog.cluster.backends.TakeBucket;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Takes another bucket without a restart, once the node's files name it. It does so if {@code move-bucket} asks, if the cluster has
 * left the present one, or if the node has refused that. So an edit of the files alone disturbs nothing.
 */
public final class BucketFollower {
    private static final Duration PERIOD = Duration.ofMillis(250);

    private final Node node;
    private final Host host;
    private final Bucket bucket;
    private final Supplier<CompletableFuture<?>> reopen;
    private final Worker worker;
    private List<String> addresses;
    private boolean isAsked;

    private BucketFollower(Node node, Host host, Bucket bucket, Supplier<CompletableFuture<?>> reopen) {
        this.node = node;
        this.host = host;
        this.bucket = bucket;
        this.reopen = reopen;
        this.worker = host.loop().worker("bucket");
        this.addresses = node.bucket().addresses();
    }

    /**
     * Call it on the host's loop.
     *
     * @param reopen makes the role use {@link Node#bucket}, and completes if {@code bucket} then leads there
     */
    public static void start(Node node, Host host, Bucket bucket, Supplier<CompletableFuture<?>> reopen) {
        BucketFollower follower = new BucketFollower(node, host, bucket, reopen);
        host.network().serve(TakeBucket.class, asked -> {
            follower.isAsked = true;
            return completedFuture(
                    new TakeBucket.InUse(follower.addresses, bucket.fault().isEmpty()));
        });
        follower.watch();
    }

    private void watch() {
        host.loop().after(host.loop().sleep(PERIOD).thenCompose(woken -> follow()), this::watch);
    }

    private CompletableFuture<Void> follow() {
        if (!isAsked
                && !bucket.isRefused()
                && !BucketRecord.wasLeft(host.metadata().state(), addresses)) {
            return completedFuture(null);
        }
        isAsked = false;
        return worker.run(node::takeOtherBucket)
                .thenCompose(taken -> taken
                        ? reopen.get().thenRun(() -> addresses = node.bucket().addresses())
                        : completedFuture(null));
    }
}
