package dev.shardlog.objectlog.cleanup;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.FolderWalk;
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
import java.util.function.BinaryOperator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Deletes dead packs. It remembers only the oldest pack of each shard, and lists the shard's packs when that one dies.
 */
public final class PackSweeper {
    private static final int LISTINGS_PER_ROUND = 8;
    private static final int KEYS_PER_DELETE = 1000;

    private final String root;
    private final Registry registry;
    private final BucketQueue store;

    /** By shard, the last segment of the oldest known pack. */
    private final NavigableMap<Integer, SegmentId> watched = new TreeMap<>();

    /** The search for other services' packs, once there has been one. */
    private @Nullable FolderWalk search;

    private int nextShard;

    /** @param root {@link Keys#PACKS} or {@link Keys#SPARES} */
    public PackSweeper(ServiceContext context, String root) {
        this(context.registry(), context.queue(LISTINGS_PER_ROUND), root);
    }

    PackSweeper(Registry registry, BucketQueue store, String root) {
        this.root = root;
        this.registry = registry;
        this.store = store;
    }

    /** One that is dead already goes first, since a drain's copy sorts before the segments that it outlives. */
    public void watch(SegmentId last) {
        watched.merge(
                last.shard(),
                last,
                BinaryOperator.minBy(
                        Comparator.comparing((SegmentId id) -> !isDead(id)).thenComparing(Comparator.naturalOrder())));
    }

    /** Starts looking for the oldest pack of every shard. */
    void search() {
        if (search == null || search.isDone()) {
            search = new FolderWalk(store, root);
        }
    }

    public CompletableFuture<Done> round() {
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
        if (search == null || search.isDone() || listings == 0) {
            return Done.now();
        }
        return search.next().thenCompose(keys -> {
            keys.forEach(key -> Keys.parsePack(key).ifPresent(pack -> watch(pack.last())));
            return searchOn(listings - 1);
        });
    }

    /** A pack holds only segments that were linked. A drain lets them die in any order, so its whole range decides. */
    private CompletableFuture<Done> sweep(SegmentId oldest) {
        watched.remove(oldest.shard());
        return store.listAll(Keys.packs(root, oldest.shard()), "")
                .thenCompose(items -> {
                    NavigableSet<SegmentId> linked = new TreeSet<>();
                    registry.segments(oldest.shard()).stream()
                            .map(Registry.Linked::id)
                            .forEach(linked::add);
                    List<String> dead = new ArrayList<>();
                    for (Keys.Pack pack : packs(items)) {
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
                    if (dead.size() > KEYS_PER_DELETE) {
                        watch(oldest);
                    }
                    return dead.isEmpty()
                            ? Done.now()
                            : store.delete(dead.stream().limit(KEYS_PER_DELETE).toList());
                })
                .whenComplete((done, error) -> {
                    if (error != null) {
                        watch(oldest);
                    }
                });
    }

    private static List<Keys.Pack> packs(List<Bucket.Item> items) {
        return items.stream()
                .flatMap(item -> Keys.parsePack(item.key()).stream())
                .toList();
    }

    private boolean isDead(SegmentId segment) {
        return registry.fate(segment) instanceof Fate.Dead;
    }
}
