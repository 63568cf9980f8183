package dev.shardlog.bucket;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Presence;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A {@link CheckedBucket} whose store can be exchanged under its user. The new store is proved from the beginning, as at a start.
 * That suits only a user that remembers nothing of the bucket but what the metadata says.
 */
public final class MovableBucket implements Bucket {
    private final Function<Bucket, CheckedBucket> check;
    private final Presence presence;
    private CheckedBucket current;

    public MovableBucket(Loop loop, Network network, Bucket store, Presence presence, BucketUse use) {
        this.check = next -> new CheckedBucket(loop, network, next, presence, use);
        this.presence = presence;
        this.current = check.apply(store);
    }

    /** Calls that are under way end in the old store. */
    public void moveTo(Bucket store) {
        CheckedBucket old = current;
        current = check.apply(store);
        old.yieldTo(current);
    }

    /** See {@link CheckedBucket#presence}. */
    public Presence presence() {
        return presence.reportingTo(condition -> current.presence().report(condition));
    }

    @Override
    public CompletableFuture<Done> put(String key, byte[] contents) {
        return current.put(key, contents);
    }

    @Override
    public CompletableFuture<Done> putInReserve(String key, byte[] contents) {
        return current.putInReserve(key, contents);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return current.get(key);
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
        return current.get(key, offset, length);
    }

    @Override
    public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
        return current.page(prefix, startAfter, token);
    }

    @Override
    public CompletableFuture<Done> delete(List<String> keys) {
        return current.delete(keys);
    }

    @Override
    public boolean isRefused() {
        return current.isRefused();
    }

    @Override
    public Optional<String> expiry() {
        return current.expiry();
    }

    @Override
    public Optional<String> unreadRules() {
        return current.unreadRules();
    }

    @Override
    public Optional<String> fault() {
        return current.fault();
    }
}
