package dev.shardlog.objectlog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a catalog up to date with the store, and recovers the tails of a fenced incarnation from it. */
final class BucketScan {
    private static final Logger LOG = LoggerFactory.getLogger(BucketScan.class);

    private final Loop loop;
    private final Registry registry;
    private final BucketQueue store;
    private final Fences fences;
    private final ObjectIndex catalog;
    private final Watermarks watermarks;
    private final SharedChore refreshing;
    private final SharedChore searching;
    private final SharedChore rereading;

    /** The objects whose tables cannot be had, and why. Nothing is known of what they hold. */
    private final NavigableMap<Long, String> unreadable = new TreeMap<>();

    /** Whether each unlisted object exists, as asked after the fence. One that lands later was never confirmed. */
    private final Map<Long, Boolean> sinceFence = new HashMap<>();

    private @Nullable CompletableFuture<?> recovery;
    private long usedAtNs;

    BucketScan(ServiceContext context, BucketQueue store, Fences fences, long incarnation) {
        this.loop = context.loop();
        this.registry = context.registry();
        this.store = store;
        this.fences = fences;
        this.catalog = new ObjectIndex(incarnation);
        this.watermarks = new Watermarks(loop, store, incarnation);
        this.refreshing = new SharedChore(loop, this::list);
        this.searching = new SharedChore(loop, this::scan);
        this.rereading = new SharedChore(loop, () -> loadTables(List.copyOf(unreadable.keySet())));
    }

    ObjectIndex catalog() {
        return catalog;
    }

    void touch() {
        usedAtNs = loop.nowNs();
    }

    boolean isIdleFor(Duration period) {
        return refreshing.isIdle() && searching.isIdle() && loop.hasElapsed(usedAtNs, period);
    }

    /** Adds every readable object that a listing shows. */
    CompletableFuture<Done> refresh() {
        return refreshing.run();
    }

    /** Adds every readable object that was confirmed before this call, listed or not. */
    CompletableFuture<Done> search() {
        return searching.run();
    }

    /** Objects may be deleted only below this sequence. */
    long watermark() {
        return watermarks.highestListed();
    }

    CompletableFuture<Done> raiseWatermark() {
        long stored = catalog.highestSequence();
        return scan().thenCompose(
                        unlisted -> watermarks.raise(stored, unlisted.isEmpty() ? Long.MAX_VALUE : unlisted.first()));
    }

    /** Fences the incarnation and then finds its objects, once for all its segments. */
    CompletableFuture<Long> recoverTail(SegmentId segment) {
        if (recovery == null || recovery.isCompletedExceptionally()) {
            recovery = fences.raise(catalog.incarnation())
                    .thenCombine(watermarks.list(), (done, watermark) -> watermark)
                    .thenCompose(watermark -> scanFrom(watermark, sinceFence));
        }
        return recovery.thenCompose(done -> mayHideTail(segment).isEmpty() ? Done.now() : rereading.run())
                .thenApply(done -> provedTail(segment));
    }

    private long provedTail(SegmentId segment) {
        Extents extents = catalog.extents(segment);
        long tail = extents.tail();
        Optional<String> damage = mayHideTail(segment);
        if (damage.isPresent()) {
            throw Failure.unknown("the end of segment " + segment + " may lie in " + damage.get());
        }
        if (tail < extents.confirmed()) {
            throw Failure.unknown("segment " + segment + " was confirmed up to " + extents.confirmed()
                    + ", but the object store lacks the object with offset " + tail);
        }
        return tail;
    }

    /** Describes an unreadable object that may hold blocks beyond those found. */
    private Optional<String> mayHideTail(SegmentId segment) {
        unreadable.keySet().removeIf(catalog::knows);
        return unreadable.isEmpty()
                ? Optional.empty()
                : Optional.ofNullable(
                                unreadable.higherEntry(catalog.extents(segment).nothingBeyondTailUpTo()))
                        .map(Map.Entry::getValue);
    }

    private CompletableFuture<NavigableSet<Long>> scan() {
        return watermarks.list().thenCompose(watermark -> scanFrom(watermark, new HashMap<>()));
    }

    /** Gives the objects that only gets have found. It starts again if cleanup may have made new gaps meanwhile. */
    private CompletableFuture<NavigableSet<Long>> scanFrom(long watermark, Map<Long, Boolean> answers) {
        return list().thenCompose(listed -> GapSearch.run(watermark, listed, sequence -> exists(sequence, answers)))
                .thenCompose(unlisted -> watermarks
                        .list()
                        .thenCompose(now -> now == watermark ? completedFuture(unlisted) : scanFrom(now, answers)));
    }

    private CompletableFuture<Boolean> exists(long sequence, Map<Long, Boolean> answers) {
        Boolean known = answers.get(sequence);
        return known != null
                ? completedFuture(known)
                : loadTable(sequence).thenApply(found -> {
                    answers.put(sequence, found);
                    return found;
                });
    }

    /** Loads what a listing shows, and gives its sequences. */
    private CompletableFuture<NavigableSet<Long>> list() {
        return store.listAll(Keys.log(catalog.incarnation()), "").thenCompose(items -> {
            NavigableSet<Long> listed = new TreeSet<>();
            List<Keys.Directory> directories = new ArrayList<>();
            for (Bucket.Item item : items) {
                Keys.parseDirectory(item.key()).ifPresent(directories::add);
                Keys.parseSequence(item.key()).ifPresent(listed::add);
            }
            NavigableSet<Long> unknown = new TreeSet<>(listed);
            unknown.removeIf(catalog::knows);
            return Futures.all(directories.stream()
                            .filter(directory -> !catalog.knows(directory)
                                    || !unknown.subSet(directory.first(), true, directory.last(), true)
                                            .isEmpty())
                            .map(directory -> loadDirectory(directory, unknown))
                            .toList())
                    .thenCompose(done -> loadTables(unknown))
                    .thenApply(done -> {
                        directories.forEach(catalog::add);
                        return listed;
                    });
        });
    }

    /**
     * If a directory cannot be read, its objects' own tables will be. An object of an open segment counts even if it is
     * not listed: cleanup cannot have deleted it, so it is late or lost, and must not shorten the segment.
     */
    private CompletableFuture<Done> loadDirectory(Keys.Directory directory, Set<Long> unknown) {
        return store.get(directory.key())
                .thenApply(bytes -> {
                    for (Table table : bytes.map(Table::splitDirectory).orElse(List.of())) {
                        if (unknown.remove(table.sequence()) || holdsOpenSegment(table)) {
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

    private boolean holdsOpenSegment(Table table) {
        return table.runs().stream().anyMatch(run -> registry.fate(run.segment()) instanceof Fate.Open);
    }

    /** Never fails, since one object that cannot be read must not keep the others from their readers. */
    private CompletableFuture<List<Boolean>> loadTables(Collection<Long> listed) {
        return Futures.all(listed.stream()
                .map(sequence -> loadTable(sequence).exceptionally(error -> noteUnreadable(sequence, error)))
                .toList());
    }

    /** Gives whether the object exists, sound or not. It fails if the store does not say. */
    private CompletableFuture<Boolean> loadTable(long sequence) {
        String key = Keys.shared(catalog.incarnation(), sequence);
        return Table.fetchStart(store, key).thenCompose(start -> {
            if (start.isEmpty()) {
                unreadable.remove(sequence);
                return completedFuture(false);
            }
            return Table.fetchRest(store, key, sequence, start.get())
                    .thenApply(table -> {
                        if (table.isPresent() && table.get().sequence() != sequence) {
                            throw Failure.unknown("it holds another object's table");
                        }
                        table.ifPresent(catalog::add);
                        unreadable.remove(sequence);
                        return true;
                    })
                    .exceptionally(error -> noteUnreadable(sequence, error));
        });
    }

    private boolean noteUnreadable(long sequence, Throwable error) {
        String why = Keys.shared(catalog.incarnation(), sequence) + ", which cannot be read: "
                + Failure.of(error).getMessage();
        if (unreadable.put(sequence, why) == null) {
            LOG.warn("a scan goes on without {}", why);
        }
        return true;
    }
}
