package dev.shardlog.objectlog.cleanup;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.catalog.ObjectIndex;
import dev.shardlog.objectlog.catalog.PackFinder;
import dev.shardlog.objectlog.cleanup.PackDraft.Source;
import dev.shardlog.objectlog.format.Extents.Extent;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.StoredObject;
import dev.shardlog.objectlog.read.Fetcher;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.objectlog.service.ServiceMessages.ReadUploads;
import dev.shardlog.objectlog.service.VerifiedPuts;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves long-lived ended segments from windows and shared objects into packs of one shard, so that a lagging shard pins only its
 * own data and old data needs no memory.
 *
 * <p>A round packs a group of neighbouring shards, and reads one range of each object for all of them. It keeps
 * no record: after a crash the runs that are still in the catalog are packed again, which wastes only space.
 */
final class Compactor {
    static final int ROUNDS_AT_ONCE = 2;

    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    private static final int MAX_PACKS_PER_ROUND = 32;

    /** A service stores at most one small pack in the time of this many uploads. Full ones are worth their requests. */
    private static final int FLUSHES_PER_SMALL_PACK = 8;

    private final ServiceContext context;
    private final Loop loop;
    private final BucketQueue reads;
    /** A range also has the gaps between its sources, so a round's ranges can be far larger than its packs. */
    private final MemoryQueue reading;

    private final VerifiedPuts puts;
    private final PackSweeper sweeper;
    private final PackFinder packs;
    private final Fetcher fetcher;
    private final BooleanSupplier deferred;
    private final PackingPace pace;

    /** The copies that could not be read lately. Packs use another copy, or leave the run where it is. */
    private final Map<Extent, Long> failedAtNs = new HashMap<>();

    /** The shards that a round is packing. Rounds overlap, so that one reads while another stores. */
    private final Set<Integer> busy = new HashSet<>();

    private int nextShard;

    Compactor(
            ServiceContext context, PackSweeper sweeper, Fetcher fetcher, BooleanSupplier deferred, PackingPace pace) {
        this.pace = pace;
        this.deferred = deferred;
        this.context = context;
        this.loop = context.loop();
        this.reads = context.queue(64);
        this.reading = new MemoryQueue(loop, context.tuning().shareBytes());
        this.puts = new VerifiedPuts(loop, context.queue(2 * MAX_PACKS_PER_ROUND), context.copier());
        this.sweeper = sweeper;
        this.packs = new PackFinder(reads);
        this.fetcher = fetcher;
    }

    /** Packs what is due, up to the memory of one round. It gives the number of packs stored, and never fails. */
    CompletableFuture<Integer> round(ObjectIndex catalog) {
        failedAtNs
                .values()
                .removeIf(sinceNs -> loop.hasElapsed(sinceNs, context.tuning().sweepEvery()));
        List<PackDraft> drafts = plan(catalog);
        if (drafts.isEmpty()) {
            return completedFuture(0);
        }
        List<Integer> shards = drafts.stream()
                .map(draft -> draft.sources().getFirst().segment().shard())
                .toList();
        busy.addAll(shards);
        long small = drafts.stream()
                .filter(draft -> draft.bytes() < context.tuning().smallPackBytes())
                .count();
        Duration pause =
                Duration.ofNanos(ObjectTuning.LONE_PUT_GAP.toNanos() * FLUSHES_PER_SMALL_PACK * ROUNDS_AT_ONCE * small);
        long nonce = loop.random().nextLong();
        return context.copier()
                .run(() -> {
                    drafts.forEach(draft -> draft.allocate(catalog.incarnation(), nonce));
                    return ranges(drafts);
                })
                .thenCompose(ranges -> Futures.all(
                        ranges.stream().map(sources -> copy(catalog, sources)).toList()))
                .thenCompose(copied -> Futures.all(drafts.stream()
                        .filter(PackDraft::isComplete)
                        .map(draft -> pace.toPut(draft.bytes()).thenCompose(turn -> store(catalog, draft)))
                        .toList()))
                .whenComplete((stored, error) -> shards.forEach(busy::remove))
                .thenCombine(loop.sleep(pause), (stored, paused) -> Collections.frequency(stored, true));
    }

    /** Groups the sources that one request can get: those of one object, in order, with no long gap between. */
    private List<List<Source>> ranges(List<PackDraft> drafts) {
        List<List<Source>> ranges = new ArrayList<>();
        Extent last = null;
        for (Source source : drafts.stream()
                .flatMap(draft -> draft.sources().stream())
                .sorted(Comparator.comparing((Source each) -> each.extent().object().key)
                        .thenComparingInt(each -> each.extent().at()))
                .toList()) {
            Extent extent = source.extent();
            if (last == null
                    || !last.object().equals(extent.object())
                    || extent.at() - last.at() - last.bytes() > context.tuning().objectBytes() / 16) {
                ranges.add(new ArrayList<>());
            }
            ranges.getLast().add(source);
            last = extent;
        }
        return ranges;
    }

    /** A shard is due when one of its segments is. Its younger ended segments go along, which makes fewer packs. */
    private List<PackDraft> plan(ObjectIndex catalog) {
        NavigableSet<Integer> due = new TreeSet<>();
        catalog.endedAtNs().forEach((segment, sinceNs) -> {
            if (!busy.contains(segment.shard())
                    && loop.hasElapsed(sinceNs, context.tuning().packAfter())) {
                due.add(segment.shard());
            }
        });
        List<PackDraft> drafts = new ArrayList<>();
        long bytes = 0;
        for (int shard : due.ceiling(nextShard) == null ? due : due.tailSet(nextShard, true)) {
            if (bytes >= context.tuning().shareBytes() || drafts.size() >= MAX_PACKS_PER_ROUND) {
                break;
            }
            PackDraft draft = new PackDraft(context.tuning().objectBytes());
            for (SegmentId segment : catalog.endedAtNs()
                    .subMap(new SegmentId(shard, 0, 0), new SegmentId(shard + 1, 0, 0))
                    .keySet()) {
                draft.add(segment, catalog.extents(segment), copy -> !failedAtNs.containsKey(copy));
                // A drain's copies differ in age by up to the retention, and a pack stays until all in it is dead.
                if (Keys.isCopy(segment) && draft.bytes() > 0) {
                    break;
                }
            }
            if (draft.bytes() > 0) {
                drafts.add(draft);
                bytes += draft.bytes();
            }
            nextShard = shard + 1;
        }
        return drafts;
    }

    private CompletableFuture<?> copy(ObjectIndex catalog, List<Source> sources) {
        Extent first = sources.getFirst().extent();
        Extent last = sources.getLast().extent();
        int bytes = last.at() + last.bytes() - first.at();
        // The gaps are not counted, so they cannot make compaction fall behind.
        return pace.toGet(sources.stream()
                        .mapToLong(each -> each.extent().bytes())
                        .sum())
                .thenCompose(turn -> reading.take(bytes))
                .thenCompose(room -> copy(catalog, sources, bytes).whenComplete((done, error) -> room.release()));
    }

    private CompletableFuture<Done> copy(ObjectIndex catalog, List<Source> sources, int bytes) {
        Extent first = sources.getFirst().extent();
        StoredObject object = first.object();
        return reads.get(object.key, first.at(), bytes)
                .thenCompose(range -> {
                    if (range.isEmpty()) {
                        object.missing = true;
                        sources.stream().map(Source::segment).distinct().forEach(catalog::forgetMissing);
                        throw Failure.unknown("it is gone");
                    }
                    return context.copier().run(() -> copySound(sources, range.get(), first.at()));
                })
                .handle((damaged, error) -> {
                    if (error != null) {
                        sources.forEach(source -> setAside(source, Failure.of(error)));
                    } else {
                        damaged.forEach((source, damage) -> {
                            setAside(source, damage);
                            loop.detach(releaseIfPacked(catalog, source.segment(), source.extent()));
                        });
                    }
                    return Done.DONE;
                });
    }

    /** Copies from a range that starts at {@code from} in its object, and gives the sources that are damaged. */
    private static Map<Source, Failure> copySound(List<Source> sources, byte[] range, int from) {
        Map<Source, Failure> damaged = new LinkedHashMap<>();
        for (Source source : sources) {
            try {
                source.draft().copy(source, range, source.extent().at() - from);
            } catch (Failure damage) {
                damaged.put(source, damage);
            }
        }
        return damaged;
    }

    /** A damaged copy can outlive the sound one that an earlier pack was made from. */
    private CompletableFuture<?> releaseIfPacked(ObjectIndex catalog, SegmentId segment, Extent damaged) {
        ReadUploads read = new ReadUploads(catalog.incarnation(), segment, damaged.offset(), damaged.next(), 1, false);
        return packs.findAll(read)
                .thenCompose(copies -> Futures.all(copies.stream()
                        .map(copy -> fetcher.salvage(segment, copy, Map.of())
                                .thenApply(found -> found.from(damaged.offset())))
                        .toList()))
                .thenAccept(copies -> {
                    if (copies.stream()
                            .anyMatch(blocks ->
                                    !blocks.isEmpty() && blocks.getLast().nextOffset() >= damaged.next())) {
                        catalog.release(segment, damaged::equals);
                    }
                });
    }

    private void setAside(Source source, Failure why) {
        LOG.debug("cannot compact {}: {}", source.extent().object().key, why.getMessage());
        failedAtNs.put(source.extent(), loop.nowNs());
    }

    private CompletableFuture<Boolean> store(ObjectIndex catalog, PackDraft draft) {
        String key = draft.key();
        SegmentId last = draft.sources().getLast().segment();
        return puts.put(
                        key,
                        draft.contents(),
                        () -> !deferred.getAsBoolean() && !(context.registry().fate(last) instanceof Fate.Dead))
                .handle((sound, error) -> {
                    sweeper.watch(last);
                    if (error != null) {
                        LOG.debug("cannot store {}: {}", key, Failure.of(error).getMessage());
                        return false;
                    }
                    if (sound) {
                        draft.releaseFrom(catalog);
                    }
                    return sound;
                });
    }
}
