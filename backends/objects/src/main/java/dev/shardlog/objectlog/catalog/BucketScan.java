package dev.shardlog.objectlog.catalog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.SharedChore;
import dev.shardlog.objectlog.service.Slices;
import dev.shardlog.objectlog.service.Stragglers;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Offload;
import dev.shardlog.runtime.Presence;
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
import java.util.function.LongFunction;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Brings a catalog up to date with the store, and recovers the tails of a fenced incarnation from it. */
public final class BucketScan {
    private static final Logger LOG = LoggerFactory.getLogger(BucketScan.class);

    /** What a listing has shown: the shared objects, the directories and the windows. */
    private record Listed(NavigableSet<Long> sequences, List<Keys.Directory> directories, Set<Long> windows) {}

    /** How far a segment is stored, and a sign that it went further, if there is one. */
    record End(long tail, @Nullable String doubt) {}

    private final Loop loop;
    private final Registry registry;
    private final Presence presence;
    private final Offload offload;
    private final BucketQueue store;
    private final Fences fences;
    private final ObjectIndex catalog;
    private final WatermarkRecord watermark;
    private final SharedChore refreshing;
    private final SharedChore searching;
    private final SharedChore rereading;
    private final Stragglers stragglers;

    /** The objects whose tables cannot be had, and why. Nothing is known of what they hold. */
    private final NavigableMap<Long, String> unreadable = new TreeMap<>();

    /** Whether each unlisted object exists, as asked after the fence. One that lands later was never confirmed. */
    private final Map<Long, Boolean> sinceFence = new HashMap<>();

    /** How far the incarnation said that its segments were stored, as asked after the fence. */
    private Map<SegmentId, Long> vouched = Map.of();

    /** What a {@link CopyAudit} found after the fence. Whatever the incarnation has said since is about the old bucket. */
    private @Nullable Watermark copied;

    private @Nullable CompletableFuture<?> recovery;
    private boolean servesTakeover;
    private long usedAtNs;

    public BucketScan(ServiceContext context, BucketQueue store, Fences fences, long incarnation) {
        this.loop = context.loop();
        this.registry = context.registry();
        this.presence = context.presence();
        this.offload = context.offload();
        this.store = store;
        this.fences = fences;
        this.stragglers = new Stragglers(loop);
        this.catalog = new ObjectIndex(incarnation);
        this.watermark = new WatermarkRecord(registry, catalog);
        this.refreshing = new SharedChore(
                loop, () -> list().thenCompose(listed -> awaitSeal().thenCompose(done -> load(listed))));
        this.searching = new SharedChore(
                loop, () -> scan(watermark.get(), watermark.get().searchFrom(), Done.now(), this::loadTable));
        this.rereading = new SharedChore(loop, () -> loadTables(List.copyOf(unreadable.keySet())));
    }

    public ObjectIndex catalog() {
        return catalog;
    }

    void touch() {
        usedAtNs = loop.nowNs();
    }

    boolean isIdleFor(Duration period) {
        return refreshing.isIdle() && searching.isIdle() && loop.hasElapsed(usedAtNs, period);
    }

    /** Whether the incarnation has only just been fenced, so that writes are waiting for reads of its objects. */
    public boolean servesTakeover() {
        return servesTakeover;
    }

    /** Adds every readable object that a listing shows. */
    public CompletableFuture<Done> refresh() {
        return refreshing.run();
    }

    /** A seal loads the same objects. Gets of them beside it would queue before its own, for which writes wait. */
    private CompletableFuture<Done> awaitSeal() {
        return recovery == null || recovery.isDone() || !servesTakeover
                ? Done.now()
                : loop.within(loop.timings().unwritable(), "a seal", recovery).handle((done, error) -> Done.DONE);
    }

    /** Adds the new windows of an incarnation that is up, and forgets those that it has packed. */
    CompletableFuture<Done> followWindows() {
        return list(Keys.windows(catalog.incarnation()))
                .thenCompose(listed -> load(listed)
                        .thenCompose(done -> catalog.noteUnlistedWindows(listed.windows())
                                ? Slices.forEach(loop, catalog.segments(), catalog::forgetMissing)
                                : Done.now()));
    }

    /** Lets shared objects give way to windows. A sealer may not see a window yet, so the watermark must name its runs. */
    public CompletableFuture<Done> releaseMerged() {
        return Slices.forEach(
                loop,
                catalog.segments(),
                segment -> catalog.releaseMerged(
                        segment,
                        registry.fate(segment) instanceof Fate.Open
                                ? watermark.get().tail(segment, Stream.empty())
                                : Long.MAX_VALUE));
    }

    /** Also asks for the objects that a listing leaves out, from the watermark on. */
    public CompletableFuture<Done> search() {
        return searching.run();
    }

    public WatermarkRecord watermark() {
        return watermark;
    }

    /** It stays within reach of objects that are not listed yet or could not be read, since nothing else leads to those. */
    public CompletableFuture<Done> raiseWatermark() {
        Watermark old = watermark.get();
        long stored = catalog.highestSequence();
        // What comes after the last known object is beyond the new watermark, and what was deleted was not needed.
        return scan(
                        old,
                        old.searchFrom(),
                        Done.now(),
                        sequence -> sequence > stored || catalog.hasDeleted(sequence)
                                ? completedFuture(false)
                                : loadTable(sequence))
                .thenCompose(unlisted -> watermark.get().sequence() != old.sequence()
                        ? Done.now()
                        : watermark.raiseTo(Stream.concat(unlisted.stream(), unreadFrom(old.searchFrom()).stream())
                                .map(sequence -> sequence + Watermark.STRAGGLERS)
                                .reduce(stored + 1, Math::min)));
    }

    /**
     * The objects that may hold blocks which the watermark could not name. No chain rules that out, since a segment is
     * stored before it is linked or announced. An incarnation's own service knows all that it has confirmed.
     */
    private NavigableSet<Long> unreadFrom(long sequence) {
        unreadable.keySet().removeIf(catalog::knows);
        // One get of an object can meet damage while another finds it sound.
        unreadable.keySet().removeIf(each -> catalog.knows(each) || catalog.hasDeleted(each));
        return presence.incarnation() == catalog.incarnation()
                ? new TreeSet<>()
                : unreadable.navigableKeySet().tailSet(sequence, true);
    }

    /** Fences the incarnation and finds its objects, once for all its segments. */
    private CompletableFuture<?> recovered() {
        if (recovery == null) {
            servesTakeover = true;
            loop.schedule(loop.timings().unwritable(), () -> servesTakeover = false);
        }
        if (recovery == null || recovery.isCompletedExceptionally()) {
            CompletableFuture<Done> fenced = fences.raise(catalog.incarnation());
            recovery = recover(fenced).thenAcceptBoth(registry.vouchedBefore(fenced), (done, tails) -> vouched = tails);
        }
        return recovery;
    }

    /** The segments that the fenced incarnation's objects and watermark name. */
    CompletableFuture<List<SegmentId>> recoverSegments() {
        return recovered()
                .thenApply(done -> Stream.concat(
                                catalog.segments().stream(),
                                watermark.get().spans().stream().map(Watermark.Span::segment))
                        .toList());
    }

    public CompletableFuture<Long> recoverTail(SegmentId segment) {
        return recoverEnd(segment, List.of()).thenApply(end -> {
            if (end.doubt() != null) {
                throw Failure.unknown(end.doubt());
            }
            return end.tail();
        });
    }

    /** @param packed only ended segments are packed, but recovered metadata may lack their ends */
    CompletableFuture<End> recoverEnd(SegmentId segment, List<Watermark.Span> packed) {
        return recovered()
                .thenCompose(done -> mayHideTail(segment).isEmpty() ? Done.now() : rereading.run())
                .thenCompose(done -> foundTail(segment, packed) < leastTail(segment) ? searchAgain() : Done.now())
                .thenApply(done -> judge(segment, foundTail(segment, packed)));
    }

    private CompletableFuture<Done> searchAgain() {
        return searching.run().thenCombine(store.get(Keys.copied(catalog.incarnation())), (done, ends) -> {
            copied = ends.map(Watermark::decode).orElse(null);
            return done;
        });
    }

    /** The watermark bridges a gap, such as a lost window. The last block must be found, or the bucket may be an old copy. */
    private long foundTail(SegmentId segment, List<Watermark.Span> packed) {
        long bridged = watermark.get().tail(segment, catalog.spans(segment));
        return Math.max(
                Watermark.prefixOf(Stream.concat(packed.stream(), catalog.spans(segment))),
                catalog.extents(segment).covering(bridged - 1).isEmpty() ? 0 : bridged);
    }

    private End judge(SegmentId segment, long tail) {
        Optional<String> damage = mayHideTail(segment);
        if (damage.isPresent()) {
            return new End(
                    tail,
                    "the end of segment " + segment + " may lie in " + damage.get()
                            + "; restore that object, or delete it to accept the loss of whatever only it held");
        }
        return new End(
                tail,
                tail >= leastTail(segment)
                        ? null
                        : "segment " + segment + " was stored up to " + leastTail(segment)
                                + ", but the object store lacks the object with offset " + tail);
    }

    /** What later objects or the metadata say that a segment has reached. */
    private long leastTail(SegmentId segment) {
        long audited = copied == null ? 0 : copied.tail(segment, Stream.empty());
        if (audited > 0) {
            return audited;
        }
        return Math.max(
                Math.max(catalog.extents(segment).confirmed(), vouched.getOrDefault(segment, 0L)),
                watermark.get().tail(segment, catalog.spans(segment)));
    }

    /** Describes an unreadable object that may hold blocks beyond those found, and beyond those that the watermark names. */
    private Optional<String> mayHideTail(SegmentId segment) {
        unreadable.keySet().removeIf(catalog::knows);
        return unreadable.isEmpty()
                ? Optional.empty()
                : Optional.ofNullable(unreadable.higherEntry(Math.max(
                                catalog.extents(segment).nothingBeyondTailUpTo(),
                                watermark.get().accountsBelow() - 1)))
                        .map(Map.Entry::getValue);
    }

    /** It starts again if its watermark was not the latest, since cleanup may have made gaps above that one. */
    private CompletableFuture<Done> recover(CompletableFuture<Done> fenced) {
        Watermark from = watermark.get();
        return scan(from, from.sealFrom(), fenced, this::existedAfterFence)
                .thenCompose(unlisted -> registry.sync())
                .thenCompose(done -> watermark.get().sequence() == from.sequence() ? Done.now() : recover(fenced));
    }

    /**
     * Finds what was stored before {@code fenced} completes, and gives the objects that only gets have found. Objects
     * never change, so it lists and loads them meanwhile. Only the answer that one is absent has to come later.
     */
    private CompletableFuture<NavigableSet<Long>> scan(
            Watermark from,
            long lowest,
            CompletableFuture<Done> fenced,
            LongFunction<CompletableFuture<Boolean>> exists) {
        return list().thenCompose(listed -> {
            CompletableFuture<?> loaded = load(listed)
                    .thenCompose(done -> fenced)
                    // A store may list an object whose put is under way before a get finds it.
                    .thenCompose(done -> loadTables(listed.sequences().tailSet(from.searchFrom()).stream()
                            .filter(sequence -> !catalog.knows(sequence) && !unreadable.containsKey(sequence))
                            .toList()));
            return fenced.thenCompose(done -> GapSearch.run(from, lowest, listed.sequences(), exists))
                    .thenCombine(loaded, (unlisted, done) -> unlisted);
        });
    }

    private CompletableFuture<Boolean> existedAfterFence(long sequence) {
        Boolean known = sinceFence.get(sequence);
        return known != null
                ? completedFuture(known)
                : stragglers.twiceIfLast(() -> loadTable(sequence)).thenApply(found -> {
                    sinceFence.put(sequence, found);
                    return found;
                });
    }

    private CompletableFuture<Listed> list() {
        return list(Keys.log(catalog.incarnation()));
    }

    private CompletableFuture<Listed> list(String prefix) {
        return store.listAll(prefix, "").thenApply(items -> {
            Listed listed = new Listed(new TreeSet<>(), new ArrayList<>(), new TreeSet<>());
            for (Bucket.Item item : items) {

                Keys.parseWindow(item.key()).ifPresent(listed.windows()::add);
                Keys.parseDirectory(item.key()).ifPresent(listed.directories()::add);
                Keys.parseSequence(item.key()).ifPresent(listed.sequences()::add);
            }
            return listed;
        });
    }

    /** The objects that are newer than every directory do not wait for the directories. */
    private CompletableFuture<Done> load(Listed listed) {
        long described = listed.directories().stream()
                .mapToLong(Keys.Directory::last)
                .max()
                .orElse(-1);
        NavigableSet<Long> unknown = new TreeSet<>(listed.sequences());
        unknown.removeIf(catalog::knows);
        return Futures.all(listed.directories().stream()
                        .filter(directory -> !catalog.knows(directory)
                                || !unknown.subSet(directory.first(), true, directory.last(), true)
                                        .isEmpty())
                        .map(directory -> loadDirectory(directory, unknown))
                        .toList())
                .thenCompose(done -> loadTables(unknown.headSet(described, true)))
                .thenCombine(loadTables(unknown.tailSet(described, false)), (older, newer) -> {
                    listed.directories().forEach(catalog::add);
                    return Done.DONE;
                })
                .thenCombine(
                        Futures.all(listed.windows().stream()
                                .filter(number -> !catalog.knowsWindow(number))
                                .map(this::loadWindow)
                                .toList()),
                        (done, windows) -> done);
    }

    /** One that cannot be read hides no tail: what only a window holds, the watermark names. */
    private CompletableFuture<Done> loadWindow(long number) {
        String key = Keys.window(catalog.incarnation(), number);
        return Table.fetch(store, key, number)
                .thenApply(table -> {
                    // Cleanup may have given it up meanwhile.
                    table.filter(found -> found.sequence() == number && !catalog.knowsWindow(number))
                            .ifPresent(catalog::addWindow);
                    return Done.DONE;
                })
                .exceptionally(error -> skip(key, error));
    }

    private static Done skip(String key, Throwable error) {
        LOG.info("cannot read {}: {}", key, Failure.of(error).getMessage());
        return Done.DONE;
    }

    /**
     * If a directory cannot be read, its objects' own tables will be. An object of an open segment counts even if it is
     * not listed: cleanup cannot have deleted it, so it is late or lost, and must not shorten the segment.
     */
    private CompletableFuture<Done> loadDirectory(Keys.Directory directory, Set<Long> unknown) {
        return store.get(directory.key())
                .thenApply(found -> found.orElse(new byte[0]))
                .thenCompose(bytes -> offload.run(bytes.length, () -> Table.splitDirectory(bytes)))
                .thenCompose(tables -> Slices.forEach(loop, tables, table -> {
                    if (unknown.remove(table.sequence()) || holdsOpenSegment(table)) {
                        catalog.add(table);
                    }
                }))
                .exceptionally(error -> skip(directory.key(), error));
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
