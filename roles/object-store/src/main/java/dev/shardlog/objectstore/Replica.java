package dev.shardlog.objectstore;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.objectstore.Messages.Fetched;
import dev.shardlog.objectstore.Messages.Page;
import dev.shardlog.objectstore.Messages.Span;
import dev.shardlog.objectstore.Messages.Standing;
import dev.shardlog.objectstore.Messages.StoreAdopt;
import dev.shardlog.objectstore.Messages.StoreFetch;
import dev.shardlog.objectstore.Messages.StoreHello;
import dev.shardlog.objectstore.Messages.StoreLookup;
import dev.shardlog.objectstore.Messages.StoreScan;
import dev.shardlog.objectstore.Messages.StoreWrite;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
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
 * a key that is missing here has no object at or below it, and tombstones that old can go.
 */
final class Replica {
    private static final long MAX_PENDING_BYTES = 256 << 20;
    private static final int BYTES_PER_ENTRY = 4 << 10;
    private static final int MAX_RECENT_RUNS = 16;

    private final Loop loop;
    private final Peers peers;
    private final Shelf shelf;
    private final Map<Entry, CompletableFuture<Done>> pending = new LinkedHashMap<>();
    private final Deque<Long> recentRuns = new ArrayDeque<>();
    private long pendingBytes;
    private long token;
    private long clock;
    private long floor;
    private boolean caughtUp;

    Replica(Loop loop, Peers peers, Shelf shelf) {
        this.loop = loop;
        this.peers = peers;
        this.shelf = shelf;
        this.token = loop.random().nextLong();
        this.floor = shelf.newestVersion();
        peers.serve(StoreHello.class, hello -> completedFuture(standing()));
        peers.serve(StoreWrite.class, this::write);
        peers.serve(StoreAdopt.class, this::adopt);
        peers.serve(StoreLookup.class, this::lookUp);
        peers.serve(StoreScan.class, this::scan);
        peers.serve(StoreFetch.class, this::fetch);
    }

    Standing standing() {
        return new Standing(token, caughtUp, shelf.isBlank(), clock(), shelf.horizon());
    }

    boolean isCaughtUp() {
        return caughtUp;
    }

    void setCaughtUp() {
        caughtUp = true;
    }

    long clock() {
        return Math.max(Math.max(clock, floor), shelf.newestVersion());
    }

    /** Versions are drawn from a key's holders alone, so each must know of a floor well before it gets there. */
    void raiseClock(long to) {
        clock = Math.max(clock, to);
    }

    void raiseFloor(long to) {
        floor = Math.max(floor, to);
    }

    /** The floor, held below whatever is still on its way to the disk. */
    long settledFloor() {
        long settled = floor;
        for (Entry entry : pending.keySet()) {
            settled = Math.min(settled, entry.version() - 1);
        }
        return settled;
    }

    private CompletableFuture<Done> write(StoreWrite write) {
        checkToken(write.token());
        long version = write.entries().getFirst().version();
        clock = Math.max(clock, version);
        List<Entry> lacking = lacking(write.entries());
        if (!lacking.isEmpty() && version <= floor) {
            throw Failure.retryable("the write took too long to reach a node");
        }
        return store(lacking, () -> shelf.add(lacking, write.contents())).thenApply(done -> checkToken(write.token()));
    }

    private CompletableFuture<Done> adopt(StoreAdopt adopt) {
        checkToken(adopt.token());
        List<Entry> wanted = lacking(adopt.entries());
        for (Entry entry : wanted) {
            if (entry.live() && entry.version() <= shelf.horizon()) {
                throw Failure.retryable("'" + entry.key() + "' has been deleted since");
            }
        }
        return obtain(wanted).thenApply(done -> checkToken(adopt.token()));
    }

    /** Stores these entries, or newer ones. Objects come from whichever holder has a sound copy. */
    CompletableFuture<Done> obtain(List<Entry> entries) {
        List<CompletableFuture<Done>> steps = new ArrayList<>();
        List<Entry> tombstones = new ArrayList<>();
        for (Entry entry : entries) {
            CompletableFuture<Done> underWay = pending.get(entry);
            if (underWay != null) {
                steps.add(underWay);
            } else if (entry.live()) {
                steps.add(store(List.of(entry), () -> copy(entry)));
            } else {
                tombstones.add(entry);
            }
        }
        steps.add(store(tombstones, () -> shelf.add(tombstones, new byte[0])));
        return Futures.all(steps).thenApply(all -> Done.DONE);
    }

    private CompletableFuture<Done> copy(Entry entry) {
        return peers.fetch(entry, 0, entry.size()).thenCompose(fetched -> {
            Entry newer = fetched.newer();
            if (newer == null) {
                return shelf.add(List.of(entry), fetched.bytes());
            }
            return obtain(lacking(List.of(newer)));
        });
    }

    private CompletableFuture<Done> store(List<Entry> entries, Supplier<CompletableFuture<Done>> work) {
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
        entries.forEach(entry -> pending.put(entry, stored));
        Runnable settle = () -> {
            pendingBytes -= bytes;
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

    private List<Entry> lacking(List<Entry> entries) {
        return entries.stream()
                .filter(entry -> entry.newerThan(shelf.get(entry.key())))
                .toList();
    }

    private CompletableFuture<Page> lookUp(StoreLookup lookup) {
        checkToken(lookup.token());
        if (!caughtUp) {
            throw Failure.retryable(peers.address(peers.self()) + " is catching up");
        }
        return completedFuture(page(0, lookup.span(), shelf.scan(lookup.span())));
    }

    private CompletableFuture<Page> scan(StoreScan scan) {
        if (scan.recoveringRun() != 0 && !recentRuns.contains(scan.recoveringRun())) {
            token = loop.random().nextLong();
            recentRuns.add(scan.recoveringRun());
            if (recentRuns.size() > MAX_RECENT_RUNS) {
                recentRuns.remove();
            }
        }
        Summary theirs = scan.own();
        if (theirs == null) {
            return completedFuture(page(settledFloor(), scan.span(), shelf.scan(scan.span())));
        }
        List<Entry> shared = peers.sharesKeysWith(theirs.node())
                ? shelf.scan(scan.span(), theirs.through(), key -> peers.holds(theirs.node(), key))
                : List.of();
        return completedFuture(
                Summary.digest(shared) == theirs.digest()
                        ? new Page(standing(), settledFloor(), List.of(), false, true)
                        : page(settledFloor(), scan.span(), shared));
    }

    private Page page(long settledFloor, Span span, List<Entry> found) {
        boolean truncated = found.size() > span.limit();
        return new Page(standing(), settledFloor, truncated ? found.subList(0, span.limit()) : found, truncated, false);
    }

    private CompletableFuture<Fetched> fetch(StoreFetch fetch) {
        Entry held = shelf.get(fetch.entry().key());
        if (held == null || fetch.entry().newerThan(held)) {
            throw Failure.retryable(peers.address(peers.self()) + " has no copy");
        }
        return held.equals(fetch.entry())
                ? shelf.read(held.key(), fetch.offset(), fetch.length()).thenApply(bytes -> new Fetched(bytes, null))
                : completedFuture(new Fetched(new byte[0], held));
    }

    private Done checkToken(long offered) {
        if (offered != token) {
            throw Failure.conflict("a node of the object store has restarted");
        }
        return Done.DONE;
    }
}
