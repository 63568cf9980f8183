package dev.shardlog.objectlog;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a catalog up to date with the store, and recovers the tails of a fenced incarnation from it. */
final class BucketScan {
    private static final Logger LOG = LoggerFactory.getLogger(BucketScan.class);

    private final Loop loop;
    private final BucketQueue store;
    private final Fences fences;
    private final ObjectIndex catalog;
    private CompletableFuture<Done> running = Done.now();
    private @Nullable CompletableFuture<Done> next;
    private @Nullable CompletableFuture<Done> recovery;
    private long usedAtNs;

    BucketScan(Loop loop, BucketQueue store, Fences fences, long incarnation) {
        this.loop = loop;
        this.store = store;
        this.fences = fences;
        this.catalog = new ObjectIndex(incarnation);
    }

    ObjectIndex catalog() {
        return catalog;
    }

    void touch() {
        usedAtNs = loop.nowNs();
    }

    boolean isIdleFor(Duration period) {
        return running.isDone() && loop.hasElapsed(usedAtNs, period);
    }

    /** Adds every object that was stored before this call. Callers share a listing that has not yet begun. */
    CompletableFuture<Done> refresh() {
        if (next != null) {
            return next;
        }
        CompletableFuture<Done> result = new CompletableFuture<>();
        next = result;
        Runnable begin = () -> {
            next = null;
            running = result;
            loop.when(
                    store.listAll(Keys.log(catalog.incarnation()), "").thenCompose(this::load),
                    result::complete,
                    result::completeExceptionally);
        };
        loop.after(running, () -> loop.execute(begin));
        return result;
    }

    /** Fences the incarnation and then lists it, once for all its segments. */
    CompletableFuture<Long> recoverTail(SegmentId segment) {
        if (recovery == null || recovery.isCompletedExceptionally()) {
            recovery = fences.raise(catalog.incarnation()).thenCompose(done -> refresh());
        }
        return recovery.thenApply(done -> {
            Extents extents = catalog.extents(segment);
            long tail = extents.tail();
            if (tail < extents.confirmed()) {
                throw Failure.unknown("segment " + segment + " was confirmed up to " + extents.confirmed()
                        + ", but the object store lacks the object with offset " + tail);
            }
            return tail;
        });
    }

    private CompletableFuture<Done> load(List<Bucket.Item> listed) {
        NavigableSet<Long> unknown = new TreeSet<>();
        List<Keys.Directory> directories = new ArrayList<>();
        for (Bucket.Item item : listed) {
            Keys.parseDirectory(item.key()).ifPresent(directories::add);
            Keys.parseSequence(item.key()).stream()
                    .filter(sequence -> !catalog.knows(sequence))
                    .forEach(unknown::add);
        }
        List<CompletableFuture<Done>> described = directories.stream()
                .filter(directory -> unknown.subSet(directory.first(), true, directory.last(), true)
                                .size()
                        > 1)
                .map(directory -> loadDirectory(directory, unknown))
                .toList();
        return Futures.all(described)
                .thenCompose(done ->
                        Futures.all(unknown.stream().map(this::loadTable).toList()))
                .thenApply(done -> {
                    directories.forEach(catalog::add);
                    return Done.DONE;
                });
    }

    /** If a directory cannot be read, its objects' own tables will be. */
    private CompletableFuture<Done> loadDirectory(Keys.Directory directory, Set<Long> unknown) {
        return store.get(directory.key())
                .thenApply(bytes -> {
                    for (Table table : bytes.map(Table::splitDirectory).orElse(List.of())) {
                        if (unknown.remove(table.sequence())) {
                            catalog.add(table);
                        }
                    }
                    return Done.DONE;
                })
                .exceptionally(error -> {
                    LOG.info(
                            "cannot read {}: {}",
                            directory.key(),
                            Failure.of(error).getMessage());
                    return Done.DONE;
                });
    }

    private CompletableFuture<Done> loadTable(long sequence) {
        String key = Keys.shared(catalog.incarnation(), sequence);
        return Table.fetch(store, key).handle((table, error) -> {
            if (error != null) {
                throw Failure.unknown(key + ": " + Failure.of(error).getMessage());
            }
            if (table.isPresent() && table.get().sequence() != sequence) {
                throw Failure.unknown(key + " holds another object's table");
            }
            table.ifPresent(catalog::add);
            return Done.DONE;
        });
    }
}
