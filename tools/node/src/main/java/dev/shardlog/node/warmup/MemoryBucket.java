package dev.shardlog.node.warmup;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Arrays;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/** For a node that has no client of S3 to warm. It takes about as long as a real bucket. */
final class MemoryBucket implements Bucket {
    private static final int LONGEST_MILLIS = 100;

    private final Loop loop;
    private final NavigableMap<String, byte[]> objects = new TreeMap<>();

    MemoryBucket(Loop loop) {
        this.loop = loop;
    }

    @Override
    public CompletableFuture<Done> put(String key, byte[] contents) {
        return later(() -> {
            objects.put(key, contents);
            return Done.DONE;
        });
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key) {
        return later(() -> Optional.ofNullable(objects.get(key)));
    }

    @Override
    public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
        return get(key).thenApply(found ->
                found.map(all -> Arrays.copyOfRange(all, (int) offset, (int) Math.min(all.length, offset + length))));
    }

    @Override
    public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
        return later(() -> new Listing(
                objects.tailMap(startAfter, false).entrySet().stream()
                        .filter(object -> object.getKey().startsWith(prefix))
                        .map(object -> new Item(object.getKey(), object.getValue().length))
                        .toList(),
                null));
    }

    @Override
    public CompletableFuture<Done> delete(List<String> keys) {
        return later(() -> {
            keys.forEach(objects::remove);
            return Done.DONE;
        });
    }

    private <T> CompletableFuture<T> later(Supplier<T> answer) {
        return loop.sleep(Duration.ofMillis(loop.random().nextInt(LONGEST_MILLIS)))
                .thenApply(woken -> answer.get());
    }
}
