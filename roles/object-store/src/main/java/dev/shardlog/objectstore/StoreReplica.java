package dev.shardlog.objectstore;

import static dev.shardlog.objectstore.StoreMessages.NOBODY;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.objectstore.StoreMessages.Fetched;
import dev.shardlog.objectstore.StoreMessages.Page;
import dev.shardlog.objectstore.StoreMessages.Span;
import dev.shardlog.objectstore.StoreMessages.Standing;
import dev.shardlog.objectstore.StoreMessages.StoreAdopt;
import dev.shardlog.objectstore.StoreMessages.StoreFetch;
import dev.shardlog.objectstore.StoreMessages.StoreHello;
import dev.shardlog.objectstore.StoreMessages.StoreLookup;
import dev.shardlog.objectstore.StoreMessages.StoreSalvage;
import dev.shardlog.objectstore.StoreMessages.StoreScan;
import dev.shardlog.objectstore.StoreMessages.StoreWrite;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.Supplier;

/**
 * One node's answers to the others, and to itself. Three numbers make them safe.
 *
 * <p>The <b>token</b> changes on each start, and when a restarted peer first scans this node. A vote needs a token
 * that its asker knew before asking anyone. So if a peer voted and then lost its disk, this node's vote on the same
 * request either comes before the scan, which then copies the entry, or is refused.
 *
 * <p>No new entry at or below the <b>floor</b> will ever appear here. It trails the clock by a pass.
 *
 * <p>The <b>horizon</b> is a version that every node's floor had passed before this node copied all that they held. So
 * a key that the {@link Inventory} lacks has no object at or below it, and tombstones that old can go.
 *
 * <p>A horizon can also be reached with one absent node <b>left out</b>, if all the others leave it out too. Whatever was on
 * two disks is among them. What only the absent node has must then never reach them. So while a node leaves another out, it adopts
 * nothing at or below its floor; and once a peer compares itself with that one again, the passes that are under way count for nothing.
 */
final class StoreReplica {
    private static final long MAX_PENDING_BYTES = 256 << 20;
    private static final int BYTES_PER_ENTRY = 4 << 10;
    private static final int MAX_RECENT_RUNS = 16;
    private static final Duration STUCK_AFTER = Duration.ofSeconds(5);

    private final Loop loop;
    private final StorePeers peers;
    private final LocalObjects local;
    private final int mostTombstones;
    private final Map<KeyVersion, CompletableFuture<Done>> pending = new LinkedHashMap<>();
    private final SequencedMap<Long, Long> pendingSinceNs = new LinkedHashMap<>();
    private final Deque<Long> recentRuns = new ArrayDeque<>();
    private long stores;
    private long pendingBytes;
    private long token;
    private long clock;
    private long floor;
    /** The horizon that passes have reached, which the inventory may have yet to record. */
    private long reached;

    private int keysWhenReached;

    /** No object that is unknown here is taken at or below it, except by a pass. */
    private long bar;

    private int leftOut = NOBODY;
    private long dissents;
    private boolean caughtUp;
    private List<Long> unidentified = List.of();

    StoreReplica(Loop loop, StorePeers peers, LocalObjects local, int mostTombstones) {
        this.loop = loop;
        this.peers = peers;
        this.local = local;
        this.mostTombstones = mostTombstones;
        this.token = loop.random().nextLong();
        this.floor = local.newestVersion();
        reviewUnidentified(0);
        peers.serve(StoreHello.class, hello -> completedFuture(standing()));
        peers.serve(StoreWrite.class, this::write);
        peers.serve(StoreAdopt.class, this::adopt);
        peers.serve(StoreLookup.class, this::lookUp);
        peers.serve(StoreScan.class, this::scan);
        peers.serve(StoreFetch.class, this::fetch);
        peers.serve(
                StoreSalvage.class,
                salvage -> local.salvage(salvage.entry(), new Quorums.Range(salvage.offset(), salvage.length())));
    }

    Standing standing() {
        return new Standing(
                peers.self(),
                peers.zones(),
                local.placement(),
                token,
                caughtUp,
                !pendingSinceNs.isEmpty()
                        && loop.hasElapsed(pendingSinceNs.firstEntry().getValue(), STUCK_AFTER),
                local.isBlank(),
                clock(),
                horizon(),
                leftOut,
                unidentified);
    }

    private long horizon() {
        return Math.max(reached, local.horizon());
    }

    /** Begins a pass that leaves this node out, or {@link StoreMessages#NOBODY}. The result says whether all peers' scans since did the same. */
    BooleanSupplier beginPass(int without) {
        leftOut = without;
        raiseFloor(floor);
        long before = dissents;
        return () -> dissents == before;
    }

    /** Raises the horizon at once, and then records it. */
    CompletableFuture<Done> raiseHorizon(long to, int placement) {
        long now = Math.min(to, settledFloor());
        if (now > reached) {
            reached = now;
            keysWhenReached = local.size();
        }
        bar = Math.max(bar, to);
        return local.raiseHorizon(reached, placement);
    }

    long bar() {
        return bar;
    }

    private void checkNotBarred(KeyVersion entry) {
        if (entry.live() && entry.version() <= Math.max(bar, horizon())) {
            throw Failure.retryable("'" + entry.key() + "' may have been deleted since");
        }
    }

    /** Finds the damaged files that the entries now here do not explain, and tells peers of them until caught up. */
    List<String> reviewUnidentified(long peersHorizon) {
        List<String> names = local.unidentified(peersHorizon);
        unidentified = names.stream()
                .filter(name -> !ObjectFile.tagOf(name).isEmpty())
                .map(ObjectFile::versionOf)
                .toList();
        return names;
    }

    boolean isCaughtUp() {
        return caughtUp;
    }

    void setCaughtUp() {
        caughtUp = true;
        unidentified = List.of();
    }

    long clock() {
        return Math.max(Math.max(clock, floor), local.newestVersion());
    }

    /** Versions are drawn from a key's holders alone, so each must know of a floor well before it gets there. */
    void raiseClock(long to) {
        clock = Math.max(clock, to);
    }

    void raiseFloor(long to) {
        floor = Math.max(floor, to);
        bar = leftOut == NOBODY ? bar : Math.max(bar, floor);
    }

    /** The floor, held below whatever is still on its way to the disk. */
    long settledFloor() {
        long settled = floor;
        for (KeyVersion entry : pending.keySet()) {
            settled = Math.min(settled, entry.version() - 1);
        }
        return settled;
    }

    private CompletableFuture<Done> write(StoreWrite write) {
        checkToken(write.token());
        long version = write.entries().getFirst().version();
        clock = Math.max(clock, version);
        List<KeyVersion> lacking = lackingContents(write.entries());
        if (!lacking.isEmpty() && version <= floor) {
            throw Failure.retryable("the write took too long to reach a node");
        }
        if (lacking.stream().anyMatch(entry -> lacksMemoryFor(entry, write.vital()))) {
            throw new Failure(
                    Failure.Kind.OVERLOADED, "the object store has too many deletes that it cannot forget yet");
        }
        return store(lacking, () -> local.add(lacking, write.contents(), write.vital()))
                .thenApply(done -> checkToken(write.token()));
    }

    /** A new object becomes a tombstone in its turn, so it is refused too once the horizon has long stood still. */
    private boolean lacksMemoryFor(KeyVersion entry, boolean vital) {
        return local.size() - local.objects() >= mostTombstones
                && local.get(entry.key()) == null
                && (!entry.live() || (!vital && local.size() - keysWhenReached >= mostTombstones));
    }

    private CompletableFuture<Done> adopt(StoreAdopt adopt) {
        checkToken(adopt.token());
        List<KeyVersion> unknown = lacking(adopt.entries());
        unknown.forEach(this::checkNotBarred);
        return (adopt.needsContents() ? obtain(lackingContents(adopt.entries()), true) : learn(unknown, true))
                .thenApply(done -> checkToken(adopt.token()));
    }

    /**
     * Stores these entries, or newer ones. Objects come from whichever holders have sound parts of them.
     *
     * @param vital whether the objects lack a second copy, which may then use the disk's reserve
     */
    CompletableFuture<Done> obtain(List<KeyVersion> entries, boolean vital) {
        return obtain(entries, entry -> obtainObject(entry, vital));
    }

    /** As {@link #obtain}, but of an object that has no sound copy or no room, it keeps the entry alone, for repair. */
    CompletableFuture<Done> learn(List<KeyVersion> entries, boolean vital) {
        return obtain(
                entries,
                entry -> obtainObject(entry, vital).exceptionally(error -> {
                    Failure failure = Failure.of(error);
                    if (!ObjectRead.isLoss(failure) && !DiskSpace.isRefusal(failure)) {
                        throw failure;
                    }
                    local.addHollow(entry);
                    return Done.DONE;
                }));
    }

    private CompletableFuture<Done> obtain(
            List<KeyVersion> entries, Function<KeyVersion, CompletableFuture<Done>> forObject) {
        List<CompletableFuture<Done>> steps = new ArrayList<>();
        List<KeyVersion> tombstones = new ArrayList<>();
        for (KeyVersion entry : entries) {
            CompletableFuture<Done> underWay = pending.get(entry);
            if (entry.live()) {
                steps.add(forObject.apply(entry));
            } else if (underWay != null) {
                steps.add(underWay);
            } else {
                tombstones.add(entry);
            }
        }
        steps.add(store(tombstones, () -> local.add(tombstones, new byte[0], true)));
        return Futures.all(steps).thenApply(all -> Done.DONE);
    }

    private CompletableFuture<Done> obtainObject(KeyVersion entry, boolean lacksSecondCopy) {
        CompletableFuture<Done> underWay = pending.get(entry);
        if (underWay != null) {
            return underWay;
        }
        boolean vital = lacksSecondCopy
                || local.hasObjectFile(entry.key()); // One that replaces another needs no room for long.
        return local.space().wouldRefuse(entry, vital)
                ? CompletableFuture.failedFuture(DiskSpace.refusal())
                : store(List.of(entry), () -> copy(entry, vital));
    }

    private CompletableFuture<Done> copy(KeyVersion entry, boolean vital) {
        return peers.fetch(entry, 0, entry.size()).thenCompose(fetched -> {
            KeyVersion newer = fetched.newer();
            if (newer == null) {
                return local.add(List.of(entry), fetched.bytes(), vital);
            }
            lacking(List.of(newer)).forEach(this::checkNotBarred);
            return obtain(lackingContents(List.of(newer)), vital);
        });
    }

    private CompletableFuture<Done> store(List<KeyVersion> entries, Supplier<CompletableFuture<Done>> work) {
        if (entries.isEmpty()) {
            return Done.now();
        }
        if (pendingBytes > MAX_PENDING_BYTES) {
            return CompletableFuture.failedFuture(
                    new Failure(Failure.Kind.OVERLOADED, "the object store's disk is behind"));
        }
        long bytes =
                (long) entries.size() * BYTES_PER_ENTRY + entries.getFirst().size();
        CompletableFuture<Done> stored = new CompletableFuture<>();
        pendingBytes += bytes;
        long number = stores++;
        pendingSinceNs.put(number, loop.nowNs());
        entries.forEach(entry -> pending.put(entry, stored));
        Runnable settle = () -> {
            pendingBytes -= bytes;
            pendingSinceNs.remove(number);
            entries.forEach(entry -> pending.remove(entry, stored));
        };
        loop.when(
                work.get(),
                done -> {
                    settle.run();
                    stored.complete(done);
                },
                failure -> {
                    settle.run();
                    stored.completeExceptionally(failure);
                });
        return stored;
    }

    private List<KeyVersion> lacking(List<KeyVersion> entries) {
        return entries.stream()
                .filter(entry -> entry.newerThan(local.get(entry.key())))
                .toList();
    }

    private List<KeyVersion> lackingContents(List<KeyVersion> entries) {
        return entries.stream()
                .filter(entry -> entry.newerThan(local.get(entry.key())) || local.isHollow(entry))
                .toList();
    }

    private CompletableFuture<Page> lookUp(StoreLookup lookup) {
        checkToken(lookup.token());
        if (!caughtUp) {
            throw Failure.retryable(peers.address(peers.self()) + " is catching up");
        }
        return completedFuture(page(0, lookup.span(), local.scan(lookup.span())));
    }

    private CompletableFuture<Page> scan(StoreScan scan) {
        if (scan.placement() != peers.placement().digest()) {
            throw Failure.retryable("the object stores have yet to agree on their zones");
        }
        Summary theirs = scan.own();
        dissents += theirs == null || theirs.node() == leftOut || scan.leftOut() == leftOut ? 0 : 1;
        if (scan.recoveringRun() != 0 && !recentRuns.contains(scan.recoveringRun())) {
            token = loop.random().nextLong();
            recentRuns.add(scan.recoveringRun());
            if (recentRuns.size() > MAX_RECENT_RUNS) {
                recentRuns.remove();
            }
        }
        if (theirs == null) {
            return completedFuture(page(settledFloor(), scan.span(), local.scan(scan.span())));
        }
        List<KeyVersion> shared = peers.placement().shareKeys(peers.self(), theirs.node())
                ? local.scan(scan.span(), theirs.through(), key -> peers.holds(theirs.node(), key))
                : List.of();
        return completedFuture(
                Summary.digest(shared) == theirs.digest()
                        ? new Page(standing(), settledFloor(), List.of(), hollow(shared), false, true)
                        : page(settledFloor(), scan.span(), shared));
    }

    private Page page(long settledFloor, Span span, List<KeyVersion> found) {
        boolean truncated = found.size() > span.limit();
        List<KeyVersion> entries = truncated ? found.subList(0, span.limit()) : found;
        return new Page(standing(), settledFloor, entries, hollow(entries), truncated, false);
    }

    private List<String> hollow(List<KeyVersion> entries) {
        return entries.stream().filter(local::isHollow).map(KeyVersion::key).toList();
    }

    private CompletableFuture<Fetched> fetch(StoreFetch fetch) {
        KeyVersion held = local.get(fetch.entry().key());
        if (held == null || fetch.entry().newerThan(held)) {
            throw Failure.retryable(peers.address(peers.self()) + " has no copy");
        }
        return held.equals(fetch.entry())
                ? local.read(held.key(), fetch.offset(), fetch.length()).thenApply(bytes -> new Fetched(bytes, null))
                : completedFuture(new Fetched(new byte[0], held));
    }

    private Done checkToken(long offered) {
        if (offered != token) {
            throw Failure.conflict("a node of the object store has restarted");
        }
        return Done.DONE;
    }
}
