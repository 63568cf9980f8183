package dev.shardlog.objectlog.catalog;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.Registry;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.util.List;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Ends a backend's writes to a bucket that is about to be copied. */
public final class BucketFreeze {
    private static final int CALLS_AT_ONCE = 32;

    private BucketFreeze() {}

    /** Fences the incarnations as a sealer does, and gives the keys of their shared objects that listings do not show yet. */
    public static CompletableFuture<List<String>> run(
            Loop loop, Bucket bucket, Registry registry, Set<Long> incarnations) {
        Fences fences = new Fences(loop, bucket, registry);
        Bucket store = new BucketQueue(loop, bucket, CALLS_AT_ONCE);
        return Futures.all(incarnations.stream()
                        .map(incarnation -> fences.raise(incarnation)
                                .thenCompose(fenced -> registry.sync())
                                .thenCompose(synced -> unlisted(store, registry, incarnation)))
                        .toList())
                .thenApply(keys -> keys.stream().flatMap(List::stream).toList());
    }

    private static CompletableFuture<List<String>> unlisted(Bucket store, Registry registry, long incarnation) {
        return store.listAll(Keys.log(incarnation), "").thenCompose(items -> {
            NavigableSet<Long> listed = new TreeSet<>();
            items.forEach(item -> Keys.parseSequence(item.key()).ifPresent(listed::add));
            Watermark watermark = Watermark.decode(registry.note(incarnation));
            return GapSearch.run(
                            watermark,
                            watermark.searchFrom(),
                            listed,
                            sequence -> store.get(Keys.shared(incarnation, sequence), 0, 1)
                                    .thenApply(Optional::isPresent))
                    .thenApply(found -> found.stream()
                            .map(sequence -> Keys.shared(incarnation, sequence))
                            .toList());
        });
    }
}
