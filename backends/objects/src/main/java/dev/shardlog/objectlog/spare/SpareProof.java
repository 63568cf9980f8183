package dev.shardlog.objectlog.spare;

import static java.util.stream.Collectors.toSet;

import dev.shardlog.loglet.ReleasedLog.Part;
import dev.shardlog.objectlog.format.Keys.Pack;
import dev.shardlog.objectlog.spare.SpareStore.Sized;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * One attempt to show that a reader would find all of a part of a segment in the bucket: each block lies in a pack that is listed, and
 * has just been read back sound. What is missing or damaged is copied again. So are rows of small packs, as one, since a quiet
 * shard would otherwise keep an object for every turn of the retention.
 */
final class SpareProof {
    private static final int SMALL_PACKS_IN_ONE = 8;
    private static final Duration LISTING_PAUSE = Duration.ofSeconds(1);
    private static final int LISTINGS = 120;

    private final Loop loop;
    private final SpareStore store;
    private final Part part;
    private final List<Sized> listed;
    private final List<Pack> proved = new ArrayList<>();
    private final CompletableFuture<Done> walked = new CompletableFuture<>();
    private boolean merges;

    private SpareProof(Loop loop, SpareStore store, Part part, List<Sized> listed, boolean merges) {
        this.merges = merges;
        this.loop = loop;
        this.store = store;
        this.part = part;
        this.listed = listed;
    }

    /** Gives the keys of the packs that are needless now. */
    static CompletableFuture<List<String>> run(Loop loop, SpareStore store, Part part) {
        return run(loop, store, part, true).thenApply(SpareProof::needless);
    }

    /** For a shard that waits: it copies only what is missing or damaged. */
    static CompletableFuture<Done> mend(Loop loop, SpareStore store, Part part) {
        return run(loop, store, part, false).thenApply(proof -> Done.DONE);
    }

    private static CompletableFuture<SpareProof> run(Loop loop, SpareStore store, Part part, boolean merges) {
        return store.list(part.id()).thenCompose(listed -> {
            SpareProof proof = new SpareProof(loop, store, part, listed, merges);
            proof.walk(0);
            return proof.walked
                    .thenCompose(done -> proof.awaitListing(LISTINGS))
                    .thenApply(done -> proof);
        });
    }

    private void walk(long offset) {
        if (offset >= part.length()) {
            walked.complete(Done.DONE);
        } else {
            loop.when(
                    prove(offset),
                    pack -> {
                        proved.add(pack);
                        walk(pack.next());
                    },
                    walked::completeExceptionally);
        }
    }

    /** Packs that are sound need no brokers, so a merge that fails is left out. */
    private CompletableFuture<Pack> prove(long offset) {
        List<Pack> row = merges ? smallPacksFrom(offset) : List.of();
        return row.size() < 2
                ? firstSound(covering(offset).iterator(), offset)
                : copy(offset, row.getLast().next()).exceptionallyCompose(error -> {
                    var _ = Failure.of(error);
                    merges = false;
                    return prove(offset);
                });
    }

    private List<Pack> smallPacksFrom(long offset) {
        List<Pack> row = new ArrayList<>();
        long roomBytes = store.packBytes();
        for (long at = offset; at < part.length(); at = row.getLast().next()) {
            List<Sized> next = covering(at);
            if (next.isEmpty()
                    || next.getFirst().bytes() > Math.min(roomBytes, store.packBytes() / SMALL_PACKS_IN_ONE)) {
                break;
            }
            roomBytes -= next.getFirst().bytes();
            row.add(next.getFirst().pack());
        }
        return row;
    }

    /** The one that reaches furthest comes first. */
    private List<Sized> covering(long offset) {
        return listed.stream()
                .filter(each -> each.pack().mayHold(part.id(), offset))
                .sorted(Comparator.comparingLong(each -> -each.pack().next()))
                .toList();
    }

    private CompletableFuture<Pack> firstSound(Iterator<Sized> candidates, long offset) {
        if (!candidates.hasNext()) {
            return copy(
                    offset,
                    listed.stream()
                            .mapToLong(each -> each.pack().offset())
                            .filter(start -> start > offset)
                            .min()
                            .orElse(part.length()));
        }
        Sized candidate = candidates.next();
        return store.check(candidate).thenApply(done -> candidate.pack()).exceptionallyCompose(error -> {
            var _ = Failure.of(error);
            return firstSound(candidates, offset);
        });
    }

    private CompletableFuture<Pack> copy(long from, long limit) {
        return store.copy(part, from, Math.min(limit, part.length())).thenApply(Sized::pack);
    }

    private CompletableFuture<Done> awaitListing(int tries) {
        return store.list(part.id()).thenCompose(now -> {
            if (now.stream().map(Sized::pack).collect(toSet()).containsAll(proved)) {
                return Done.now();
            }
            if (tries == 1) {
                throw Failure.unknown("the bucket does not list all packs of segment " + part.id());
            }
            return loop.sleep(LISTING_PAUSE).thenCompose(done -> awaitListing(tries - 1));
        });
    }

    /** Only a pack that lies inside a longer, proved one. So two services never delete what the other relies on without a replacement. */
    private List<String> needless() {
        return listed.stream()
                .map(Sized::pack)
                .filter(pack -> proved.stream()
                        .anyMatch(longer -> longer.offset() <= pack.offset()
                                && pack.next() <= longer.next()
                                && longer.next() - longer.offset() > pack.next() - pack.offset()))
                .map(Pack::key)
                .toList();
    }
}
