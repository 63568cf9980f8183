package dev.shardlog.objectlog.read;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Fate;
import dev.shardlog.objectlog.catalog.BucketScan;
import dev.shardlog.objectlog.catalog.PackFinder;
import dev.shardlog.objectlog.format.Extents.Extent;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.RunSalvage;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.ServiceMessages.ReadUploads;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.MemoryQueue;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * One read's search, from the cheapest place to the dearest, until it has a sound copy of the first block. Blocks only
 * ever move from shared objects to windows to packs, so a search ends with the packs.
 */
final class BlockSearch {

    /** Gives the blocks from the read's offset on, or none. */
    private interface Step extends Supplier<CompletableFuture<List<Block>>> {}

    private final ServiceContext context;
    private final BucketScan survey;
    private final Fetcher fetcher;
    private final PackFinder packs;
    private final MemoryQueue oversized;
    private final ReadUploads read;
    private final long startNs;

    /** The steps of earlier blocks that were found sound, and the offsets of those that were sought, to get past damage. */
    private final Map<Long, RunSalvage.Step> known;

    private final Set<Long> sought;
    private @Nullable Failure firstFailure;
    private MemoryQueue.@Nullable Grant room;

    BlockSearch(
            ServiceContext context,
            BucketScan survey,
            Fetcher fetcher,
            PackFinder packs,
            MemoryQueue oversized,
            ReadUploads read) {
        this.context = context;
        this.survey = survey;
        this.fetcher = fetcher;
        this.packs = packs;
        this.oversized = oversized;
        this.read = read;
        this.startNs = context.loop().nowNs();
        this.known = new HashMap<>();
        this.sought = new HashSet<>();
    }

    /** A search for an earlier block, on behalf of another. */
    private BlockSearch(BlockSearch outer, long offset) {
        this.context = outer.context;
        this.survey = outer.survey;
        this.fetcher = outer.fetcher;
        this.packs = outer.packs;
        this.oversized = outer.oversized;
        this.read = outer.read.at(offset);
        this.startNs = outer.startNs;
        this.known = outer.known;
        this.sought = outer.sought;
    }

    /** Gives at least one block, or fails. Call {@link #release} afterwards. */
    CompletableFuture<List<Block>> run() {
        return firstOf(
                        read.incarnation() == Keys.SPARE
                                ? List.of(this::fromPacks)
                                : List.of(
                                        this::fromShared,
                                        () -> context.registry().fate(read.segment()) instanceof Fate.Ended
                                                ? fromPacks()
                                                : none(),
                                        () -> survey.refresh().thenCompose(done -> fromShared()),
                                        () -> survey.search().thenCompose(done -> fromShared()),
                                        this::fromPacks))
                .thenApply(blocks -> {
                    if (blocks.isEmpty()) {
                        throw firstFailure != null
                                ? firstFailure
                                : Failure.unknown("the object store lacks offset " + read.offset() + " of segment "
                                        + read.segment());
                    }
                    return blocks;
                });
    }

    /** A step that fails only leads to the next. None begins once the reader has given up, or the service is overloaded. */
    private CompletableFuture<List<Block>> firstOf(List<Step> steps) {
        if (steps.isEmpty() || (firstFailure != null && firstFailure.kind() == Failure.Kind.OVERLOADED)) {
            return none();
        }
        if (isTooLate()) {
            return completedFuture(note(Failure.unknown("the object store is too slow to read " + read.segment())));
        }
        return steps.getFirst()
                .get()
                .exceptionally(this::note)
                .thenCompose(
                        blocks -> blocks.isEmpty() ? firstOf(steps.subList(1, steps.size())) : completedFuture(blocks));
    }

    private boolean isTooLate() {
        return context.loop().hasElapsed(startNs, context.loop().timings().storeRead());
    }

    /** The blocks are no longer held. */
    void release() {
        if (room != null) {
            room.release();
        }
    }

    /** A run is fetched whole, however little the read asked for. So one that is far larger than that waits for room. */
    private <T> CompletableFuture<T> withRoomFor(List<Extent> extents, Supplier<CompletableFuture<T>> fetch) {
        release();
        long bytes = extents.stream().mapToLong(Extent::bytes).sum();
        if (bytes <= 2L * Math.max(read.maxBytes(), SegmentReader.MIN_CHARGE_BYTES)) {
            return fetch.get();
        }
        return oversized.take(bytes).thenCompose(granted -> {
            room = granted;
            if (isTooLate()) {
                throw new Failure(Failure.Kind.OVERLOADED, "the object-log service has too many reads of large writes");
            }
            return fetch.get();
        });
    }

    private List<Block> note(Throwable error) {
        Failure failure = Failure.of(error);
        firstFailure = firstFailure == null ? failure : firstFailure;
        return List.of();
    }

    private static CompletableFuture<List<Block>> none() {
        return completedFuture(List.of());
    }

    private CompletableFuture<List<Block>> fromShared() {
        return firstOf(List.of(
                this::fromUsualShared,
                () -> fromAnyOf(survey.catalog().extents(read.segment()).covering(read.offset()))));
    }

    private CompletableFuture<List<Block>> fromUsualShared() {
        List<Extent> extents = survey.catalog()
                .extents(read.segment())
                .from(read.offset(), read.limit(), read.maxBytes(), fetcher.extentsAllowed(read));
        return withRoomFor(extents, () -> fetchShared(extents));
    }

    /** Fetches in parallel, and returns what comes before the first extent that cannot be had. */
    private CompletableFuture<List<Block>> fetchShared(List<Extent> extents) {
        List<CompletableFuture<Optional<List<Block>>>> fetches = extents.stream()
                .map(extent -> fetcher.fetchShared(read, extent))
                .toList();
        return Futures.all(fetches).handle((all, error) -> {
            List<Block> blocks = new ArrayList<>();
            boolean missing = false;
            boolean unbroken = true;
            for (int i = 0; i < fetches.size(); i++) {
                CompletableFuture<Optional<List<Block>>> fetch = fetches.get(i);
                if (fetch.isCompletedExceptionally()) {
                    Failure failure = Failure.of(fetch.exceptionNow());
                    if (i == 0) {
                        throw failure;
                    }
                    unbroken = false;
                } else if (fetch.join().isEmpty()) {
                    extents.get(i).object().missing = true;
                    missing = true;
                    unbroken = false;
                } else if (unbroken) {
                    blocks.addAll(fetch.join().orElseThrow());
                }
            }
            if (missing) {
                survey.catalog().forgetMissing(read.segment());
            }
            return blocks;
        });
    }

    private CompletableFuture<List<Block>> fromPacks() {
        return packs.find(read)
                .thenCompose(range -> range.isEmpty()
                        ? none()
                        : withRoomFor(List.of(range.get()), () -> fetcher.fetchRange(read, range.get()))
                                .thenCompose(
                                        blocks -> blocks.isEmpty() ? fromAnyPack() : completedFuture(blocks.get())))
                .exceptionallyCompose(error -> {
                    note(error);
                    return fromAnyPack();
                });
    }

    private CompletableFuture<List<Block>> fromAnyPack() {
        packs.forget(read.segment().shard());
        return packs.findAll(read).thenCompose(this::fromAnyOf);
    }

    private CompletableFuture<List<Block>> fromAnyOf(List<Extent> copies) {
        return firstOf(copies.stream().<Step>map(copy -> () -> salvage(copy)).toList());
    }

    /** If damage hides where the wanted block starts, a sound copy of the damaged block shows it. */
    private CompletableFuture<List<Block>> salvage(Extent copy) {
        return withRoomFor(List.of(copy), () -> fetcher.salvage(read.segment(), copy, known))
                .thenCompose(found -> {
                    if (found.end() >= read.offset() || !sought.add(found.end())) {
                        return completedFuture(found.from(read.offset()));
                    }
                    release();
                    BlockSearch earlier = new BlockSearch(this, found.end());
                    return earlier.run()
                            .whenComplete((blocks, error) -> earlier.release())
                            .thenCompose(blocks -> {
                                blocks.forEach(block -> known.put(block.offset(), new RunSalvage.Step(block)));
                                return salvage(copy);
                            });
                });
    }
}
