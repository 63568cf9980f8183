package dev.shardlog.node.warmup;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.BucketConfig;
import dev.shardlog.bucket.Impose;
import dev.shardlog.bucket.S3Bucket;
import dev.shardlog.host.EventLoop;
import dev.shardlog.host.HttpServer;
import dev.shardlog.objectstore.ObjectStore;
import dev.shardlog.objectstore.StoreTuning;
import dev.shardlog.runtime.Address;
import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The real store on a {@link MemoryDisk}, with S3's latency. It takes a free port of the loopback address, and a random key. */
final class ToyStore implements S3Bucket.Route, AutoCloseable {
    private static final String LOOPBACK = "127.0.0.1";

    private final EventLoop loop;
    private final BucketConfig config;
    private final List<S3Bucket> clients = new ArrayList<>();
    private int calls;
    private boolean isSilent;

    /** It blocks, so it is not for the loop's thread. Closing the store closes the loop. */
    ToyStore(EventLoop loop) {
        BucketConfig.Keys keys =
                new BucketConfig.Keys("warm-up", UUID.randomUUID().toString());
        ObjectStore store = loop.call(() -> {
            Address own = ToyNodes.addressOf("warm-up-store");
            LocalNetwork network = new LocalNetwork(loop, own);
            MemoryDisk disk = new MemoryDisk();
            ObjectStore.create(disk);
            return new ObjectStore(
                    loop,
                    network,
                    network,
                    disk,
                    new ObjectStore.Config(List.of(own), 0, "", "warm-up", () -> List.of(keys), Impose.S3, false),
                    StoreTuning.DEFAULT);
        });
        int port = new HttpServer(loop, new Address(LOOPBACK, 0), ObjectStore.HTTP_LIMITS, store.handler()).port();
        this.loop = loop;
        this.config =
                new BucketConfig(List.of(URI.create("http://" + LOOPBACK + ":" + port)), "us-east-1", "warm-up", keys);
    }

    /** Call it on the loop. */
    Bucket open(String folder) {
        S3Bucket client = new S3Bucket(loop, config, folder, S3Bucket.TIMEOUT, this);
        clients.add(client);
        return client;
    }

    @Override
    public <T> CompletableFuture<T> carry(URI endpoint, Duration timeout, Supplier<CompletableFuture<T>> call) {
        if (isSilent) {
            return new CompletableFuture<>();
        }
        calls++;
        return call.get().whenCompleteAsync((answer, error) -> calls--, loop);
    }

    /** Leaves further calls unanswered, and returns whether the earlier ones have ended. The SDK logs those that a close cuts off. */
    boolean fallSilent() {
        isSilent = true;
        return calls == 0;
    }

    @Override
    public void close() {
        loop.close();
        clients.forEach(S3Bucket::close);
    }
}
