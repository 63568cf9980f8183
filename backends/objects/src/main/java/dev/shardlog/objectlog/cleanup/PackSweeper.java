package dev.shardlog.objectlog.cleanup;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes dead packs. It remembers only the oldest pack of each shard, and lists the shard's packs when that one dies.
 */
final class PackSweeper {
    private static final int LISTINGS_PER_ROUND = 8;

    private final Registry registry;
    private final BucketQueue store;

    /** By shard, the last segment of the oldest known pack. */
    private final NavigableMap<Integer, SegmentId> watched = new TreeMap<>();

    /** Where the search for other services' packs goes on, while there is one. */
    private @Nullable String searchAfter;

    private int nextShard;

    PackSweeper(ServiceContext context) {
        this.registry = context.registry();
        this.store = context.queue(LISTINGS_PER_ROUND);
    }

    void watch(SegmentId last) {
        watched.merge(last.shard(), last, (one, other) -> one.compareTo(other) <= 0 ? one : other);
    }

    /** Starts looking for the oldest pack of every shard. */
    void search() {
        searchAfter = searchAfter == null ? "" : searchAfter;
    }

    CompletableFuture<Done> round() {
        List<SegmentId> dead = watched.values().stream()
                .filter(this::isDead)
                .sorted(Comparator.comparing(last -> last.shard() < nextShard))
                .limit(LISTINGS_PER_ROUND)
                .toList();
        nextShard = dead.isEmpty() ? 0 : dead.getLast().shard() + 1;
        return Futures.all(dead.stream().map(this::sweep).toList())
                .thenCompose(swept -> searchOn(LISTINGS_PER_ROUND - dead.size()));
    }

    private CompletableFuture<Done> searchOn(int listings) {
        if (searchAfter == null || listings == 0) {
            return Done.now();
        }
        return store.list(Keys.PACKS, searchAfter).thenCompose(page -> {
            List<Keys.Pack> packs = packs(page);
            packs.forEach(pack -> watch(pack.last()));
            searchAfter = !page.truncated()
                    ? null
                    : packs.isEmpty()
                            ? page.items().getLast().key()
                            : Keys.past(Keys.packs(packs.getLast().last().shard()));
            return searchOn(listings - 1);
        });
    }

    /** A pack holds only segments that were linked. A drain lets them die in any order, so its whole range decides. */
    private CompletableFuture<Done> sweep(SegmentId oldest) {
        watched.remove(oldest.shard());
        return store.list(Keys.packs(oldest.shard()), "")
                .thenCompose(page -> {
                    NavigableSet<SegmentId> linked = new TreeSet<>();
                    registry.segments(oldest.shard()).stream()
                            .map(Registry.Linked::id)
                            .forEach(linked::add);
                    List<String> dead = new ArrayList<>();
                    for (Keys.Pack pack : packs(page)) {
                        Stream.of(
                                        List.of(pack.last()),
                                        linked.subSet(pack.first(), true, pack.last(), true)
                                                .reversed(),
                                        List.of(pack.first()))
                                .flatMap(Collection::stream)
                                .filter(segment -> !isDead(segment))
                                .findFirst()
                                .ifPresentOrElse(this::watch, () -> dead.add(pack.key()));
                    }
                    if (page.truncated() && dead.size() == page.items().size()) {
                        watch(oldest);
                    }
                    return dead.isEmpty() ? Done.now() : store.delete(dead);
                })
                .whenComplete((done, error) -> {
                    if (error != null) {
                        watch(oldest);
                    }
                });
    }

    private static List<Keys.Pack> packs(Bucket.Listing page) {
        return page.items().stream()
                .flatMap(item -> Keys.parsePack(item.key()).stream())
                .toList();
    }

    private boolean isDead(SegmentId segment) {
        return registry.fate(segment) instanceof Fate.Dead;
    }
}
