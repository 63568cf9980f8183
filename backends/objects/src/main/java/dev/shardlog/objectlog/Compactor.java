package dev.shardlog.objectlog;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.Extents.Extent;
import dev.shardlog.objectlog.PackDraft.Source;
import dev.shardlog.objectlog.ServiceMessages.ReadUploads;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Moves long-lived ended segments from shared objects into packs of one shard, so that a lagging shard pins only its
 * own data and old data needs no memory.
 *
 * <p>A round packs a group of neighbouring shards, and reads one range of each shared object for all of them. It keeps
 * no record: after a crash the runs that are still in shared objects are packed again, which wastes only space.
 */
final class Compactor {
    private static final Logger LOG = LoggerFactory.getLogger(Compactor.class);
    private static final int MAX_PACKS_PER_ROUND = 32;

    /** A service stores at most one pack in the time of this many uploads. */
    private static final int FLUSHES_PER_PACK = 8;

    private static final Duration LISTING_PAUSE = Duration.ofSeconds(1);

    private final ServiceContext context;
    private final Loop loop;
    private final BucketQueue reads;
    private final BucketQueue writes;
    private final PackSweeper sweeper;
    private final PackFinder packs;
    private final Fetcher fetcher;

    /** The copies that could not be read lately. Packs use another copy, or leave the run where it is. */
    private final Map<Extent, Long> failedAtNs = new HashMap<>();

    private int nextShard;

    Compactor(ServiceContext context, PackSweeper sweeper, Fetcher fetcher) {
        this.context = context;
        this.loop = context.loop();
        this.reads = context.lane(32);
        this.writes = context.lane(2);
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
        Map<String, PackDraft> byKey = new LinkedHashMap<>();
        Map<Long, List<Source>> byObject = new TreeMap<>();
        for (PackDraft draft : drafts) {
            byKey.put(draft.allocate(loop.random().nextLong()), draft);
            for (Source source : draft.sources()) {
                byObject.computeIfAbsent(source.extent().object().sequence, sequence -> new ArrayList<>())
                        .add(source);
            }
        }
        List<StoredObject> missing = new ArrayList<>();
        Duration pace = Duration.ofNanos(
                context.tuning().flushGapNs(context.liveServices()) * FLUSHES_PER_PACK * drafts.size());
        return Futures.all(byObject.values().stream()
                        .map(sources -> copy(catalog, sources, missing))
                        .toList())
                .thenCompose(copied -> {
                    catalog.forget(missing);
                    return Futures.all(byKey.entrySet().stream()
                            .filter(pack -> pack.getValue().isComplete())
                            .map(pack -> store(catalog, pack.getKey(), pack.getValue()))
                            .toList());
                })
                .thenCombine(loop.sleep(pace), (stored, paced) -> Collections.frequency(stored, true));
    }

    /** A shard is due when one of its segments is. Its younger ended segments go along, which makes fewer packs. */
    private List<PackDraft> plan(ObjectIndex catalog) {
        NavigableSet<Integer> due = new TreeSet<>();
        catalog.endedAtNs().forEach((segment, sinceNs) -> {
            if (loop.hasElapsed(sinceNs, context.tuning().packAfter())) {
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
            catalog.endedAtNs()
                    .subMap(new SegmentId(shard, 0, 0), new SegmentId(shard + 1, 0, 0))
                    .keySet()
                    .forEach(segment ->
                            draft.add(segment, catalog.extents(segment), copy -> !failedAtNs.containsKey(copy)));
            if (draft.bytes() > 0) {
                drafts.add(draft);
                bytes += draft.bytes();
            }
            nextShard = shard + 1;
        }
        return drafts;
    }

    private CompletableFuture<Done> copy(ObjectIndex catalog, List<Source> sources, List<StoredObject> missing) {
        StoredObject object = sources.getFirst().extent().object();
        int from =
                sources.stream().mapToInt(source -> source.extent().at()).min().orElseThrow();
        int to = sources.stream()
                .mapToInt(source -> source.extent().at() + source.extent().bytes())
                .max()
                .orElseThrow();
        return reads.get(object.key, from, to - from).handle((range, error) -> {
            if (error != null) {
                sources.forEach(source -> setAside(source, Failure.of(error)));
            } else if (range.isEmpty()) {
                missing.add(object);
                sources.forEach(source -> setAside(source, Failure.unknown("it is gone")));
            } else {
                sources.forEach(source ->
                        copy(catalog, source, range.get(), source.extent().at() - from));
            }
            return Done.DONE;
        });
    }

    private void copy(ObjectIndex catalog, Source source, byte[] range, int at) {
        try {
            source.draft().copy(source, range, at);
        } catch (Failure damage) {
            setAside(source, damage);
            loop.detach(releaseIfPacked(catalog, source.segment(), source.extent()));
        }
    }

    /** A damaged copy can outlive the sound one that an earlier pack was made from. */
    private CompletableFuture<?> releaseIfPacked(ObjectIndex catalog, SegmentId segment, Extent damaged) {
        ReadUploads read = new ReadUploads(catalog.incarnation(), segment, damaged.offset(), damaged.next(), 1);
        return packs.findAll(read)
                .thenCompose(copies -> Futures.all(copies.stream()
                        .map(copy -> fetcher.fetchSound(segment, copy, damaged.offset()))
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

    /** The old copies are given up only once any reader would find the pack, and it has been read back whole. */
    private CompletableFuture<Boolean> store(ObjectIndex catalog, String key, PackDraft draft) {
        return writes.put(key, draft.contents())
                .thenCompose(done -> awaitListing(key))
                .thenCompose(done -> writes.get(key))
                .thenCompose(stored -> stored.isPresent() && Arrays.equals(stored.get(), draft.contents())
                        ? completedFuture(true)
                        : writes.delete(List.of(key)).thenApply(done -> false))
                .handle((sound, error) -> {
                    sweeper.watch(draft.sources().getLast().segment());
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

    /** It also ends if the pack has gone. */
    private CompletableFuture<Done> awaitListing(String key) {
        return reads.isListed(key)
                .thenCompose(listed -> listed
                        ? Done.now()
                        : loop.sleep(LISTING_PAUSE)
                                .thenCompose(done -> reads.get(key, 0, 1))
                                .thenCompose(start -> start.isEmpty() ? Done.now() : awaitListing(key)));
    }
}
