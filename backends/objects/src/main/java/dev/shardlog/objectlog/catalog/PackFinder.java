package dev.shardlog.objectlog.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Extents;
import dev.shardlog.objectlog.format.Extents.Extent;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.StoredObject;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ServiceMessages;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Finds packed blocks. Keys are the index. In a store that lists in order, one page names the pack, and one read gets its
 * table. Only a listing of all the shard's packs shows that there is none.
 */
public final class PackFinder {
    private record Kept(Keys.Pack pack, Map<SegmentId, Extents> table) {}

    private static final Logger LOG = LoggerFactory.getLogger(PackFinder.class);
    private static final int SHARDS_KEPT = 1024;
    private static final int PACKS_KEPT_PER_SHARD = 3;

    private final BucketQueue store;

    /** The tables that were read last, since a reader mostly goes on in the same pack. */
    private final LinkedHashMap<Integer, Deque<Kept>> tables = new LinkedHashMap<>(16, 0.75f, true);

    public PackFinder(BucketQueue store) {
        this.store = store;
    }

    /** One range of one pack that covers the read's offset, or empty if no pack does. */
    public CompletableFuture<Optional<Extent>> find(ServiceMessages.ReadUploads read) {
        for (Kept kept : tablesOf(read.segment().shard())) {
            Optional<Extent> range = range(kept.table(), read);
            if (range.isPresent() && kept.pack().mayBeOf(read.incarnation())) {
                return completedFuture(range);
            }
        }
        return search(read);
    }

    /** The run that covers the read's offset, in every pack whose table can be had. */
    public CompletableFuture<List<Extent>> findAll(ServiceMessages.ReadUploads read) {
        return store.listAll(folderOf(read), keyBefore(read))
                .thenCompose(items -> Futures.all(candidates(items, read)
                        .map(key -> Table.fetch(store, key, 0)
                                .thenApply(table -> table.map(
                                                found -> bySegment(key, found).get(read.segment()))
                                        .map(extents -> extents.covering(read.offset()))
                                        .orElse(List.of()))
                                .exceptionally(error -> {
                                    LOG.debug(
                                            "cannot read {}: {}",
                                            key,
                                            Failure.of(error).getMessage());
                                    return List.of();
                                }))
                        .toList()))
                .thenApply(copies -> copies.stream().flatMap(List::stream).toList());
    }

    private static String folderOf(ServiceMessages.ReadUploads read) {
        return Keys.packs(Keys.rootOf(read.incarnation()), read.segment().shard());
    }

    private static String keyBefore(ServiceMessages.ReadUploads read) {
        return Keys.packsUpTo(Keys.rootOf(read.incarnation()), read.segment(), read.offset());
    }

    private static Stream<String> candidates(List<Bucket.Item> items, ServiceMessages.ReadUploads read) {
        return items.stream()
                .flatMap(item -> Keys.parsePack(item.key()).stream())
                .filter(pack -> pack.mayBeOf(read.incarnation()) && pack.mayHold(read.segment(), read.offset()))
                .map(Keys.Pack::key);
    }

    public void forget(int shard) {
        tables.remove(shard);
    }

    private CompletableFuture<Optional<Extent>> search(ServiceMessages.ReadUploads read) {
        String folder = folderOf(read);
        String after = keyBefore(read);
        return store.list(folder, after)
                .thenCompose(page ->
                        firstCovering(read, candidates(page.items(), read).iterator()))
                .thenCompose(range -> range.isPresent()
                        ? completedFuture(range)
                        : store.listAll(folder, after)
                                .thenCompose(items -> firstCovering(
                                        read, candidates(items, read).iterator())));
    }

    /** Packs overlap only after a crash or a race, so the first key is nearly always the one. */
    private CompletableFuture<Optional<Extent>> firstCovering(ServiceMessages.ReadUploads read, Iterator<String> keys) {
        if (!keys.hasNext()) {
            return completedFuture(Optional.empty());
        }
        String key = keys.next();
        return Table.fetch(store, key, 0).thenCompose(table -> {
            Optional<Extent> range =
                    table.flatMap(found -> range(keep(read.segment().shard(), key, found), read));
            return range.isPresent() ? completedFuture(range) : firstCovering(read, keys);
        });
    }

    private static Map<SegmentId, Extents> bySegment(String key, Table table) {
        Map<SegmentId, Extents> bySegment = new HashMap<>();
        Extents.file(table, new StoredObject(key, table), bySegment);
        return bySegment;
    }

    private Map<SegmentId, Extents> keep(int shard, String key, Table table) {
        Map<SegmentId, Extents> bySegment = bySegment(key, table);
        Deque<Kept> kept = tablesOf(shard);
        kept.addFirst(new Kept(Keys.parsePack(key).orElseThrow(), bySegment));
        if (kept.size() > PACKS_KEPT_PER_SHARD) {
            kept.removeLast();
        }
        return bySegment;
    }

    private Deque<Kept> tablesOf(int shard) {
        if (tables.size() > SHARDS_KEPT) {
            tables.pollFirstEntry();
        }
        return tables.computeIfAbsent(shard, key -> new ArrayDeque<>());
    }

    /** Consecutive runs of a segment lie side by side in a pack. */
    private static Optional<Extent> range(Map<SegmentId, Extents> table, ServiceMessages.ReadUploads read) {
        return Optional.ofNullable(table.get(read.segment()))
                .flatMap(extents ->
                        extents.from(read.offset(), read.limit(), read.maxBytes(), Integer.MAX_VALUE).stream()
                                .findFirst());
    }
}
