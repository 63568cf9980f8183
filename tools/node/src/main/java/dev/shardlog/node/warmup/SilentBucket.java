package dev.shardlog.node.warmup;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.runtime.Done;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Never answers, so a snapshot that falls due during the warm-up neither happens nor fails. */
final class SilentBucket implements Bucket {
    @Override
    public CompletableFuture<Done> put(String key, byte[] contents) {
        return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
        return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
        return new CompletableFuture<>();
    }

    @Override
    public CompletableFuture<Done> delete(List<String> keys) {
        return new CompletableFuture<>();
    }
}
