package dev.shardlog.objectlog;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.PackDraft.Source;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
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

    private final ServiceContext context;
    private final Loop loop;
    private final BucketQueue reads;
    private final BucketQueue writes;
    private final PackSweeper sweeper;
    private int nextShard;

    Compactor(ServiceContext context, PackSweeper sweeper) {
        this.context = context;
        this.loop = context.loop();
        this.reads = context.lane(32);
        this.writes = context.lane(2);
        this.sweeper = sweeper;
    }

    /** Packs what is due, up to the memory of one round. It gives the number of packs stored, and never fails. */
    CompletableFuture<Integer> round(ObjectIndex catalog) {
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
                        .map(sources -> copy(sources, missing))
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
                    .forEach(segment -> draft.add(segment, catalog.extents(segment)));
            if (draft.bytes() > 0) {
                drafts.add(draft);
                bytes += draft.bytes();
            }
            nextShard = shard + 1;
        }
        return drafts;
    }

    private CompletableFuture<Done> copy(List<Source> sources, List<StoredObject> missing) {
        StoredObject object = sources.getFirst().extent().object();
        int from =
                sources.stream().mapToInt(source -> source.extent().at()).min().orElseThrow();
        int to = sources.stream()
                .mapToInt(source -> source.extent().at() + source.extent().bytes())
                .max()
                .orElseThrow();
        return reads.get(object.key, from, to - from)
                .thenApply(range -> {
                    range.ifPresentOrElse(
                            bytes -> sources.forEach(source -> source.draft()
                                    .copy(source, bytes, source.extent().at() - from)),
                            () -> missing.add(object));
                    return Done.DONE;
                })
                .exceptionally(error -> {
                    LOG.debug(
                            "cannot compact {}: {}",
                            object.key,
                            Failure.of(error).getMessage());
                    return Done.DONE;
                });
    }

    private CompletableFuture<Boolean> store(ObjectIndex catalog, String key, PackDraft draft) {
        return writes.put(key, draft.contents()).handle((done, error) -> {
            sweeper.watch(draft.sources().getLast().segment());
            if (error != null) {
                LOG.debug("cannot store {}: {}", key, Failure.of(error).getMessage());
                return false;
            }
            draft.releaseFrom(catalog);
            return true;
        });
    }
}
