package dev.shardlog.bucket;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.HexFormat;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Tells a bucket from a copy of it, which has the label too, by an object that is younger than any copy. */
final class FreshObject {
    private final Loop loop;
    private final Bucket store;
    private final String prefix;

    FreshObject(Loop loop, Bucket store, String node) {
        this.loop = loop;
        this.store = store;
        this.prefix = BucketTrial.prefixOf(node);
    }

    /**
     * Whether {@code finds} misses a new object that the store has both before and after. It gives {@code ifUnknown} if
     * either cannot say: a store that is full takes no object, and must still be read and cleaned up.
     */
    CompletableFuture<Boolean> isMissedBy(Function<String, CompletableFuture<Boolean>> finds, boolean ifUnknown) {
        String key = prefix + HexFormat.of().toHexDigits(loop.random().nextLong());
        return store.put(key, new byte[1])
                .thenCompose(done -> finds.apply(key))
                .thenCompose(found ->
                        found ? completedFuture(false) : store.get(key).thenApply(own -> own.isPresent() || ifUnknown))
                .exceptionally(error -> {
                    var _ = Failure.of(error);
                    return ifUnknown;
                })
                .whenComplete((missed, error) -> loop.detach(store.delete(List.of(key))));
    }
}
