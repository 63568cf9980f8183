package dev.shardlog.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.archive.MirrorMarks;
import dev.shardlog.archive.mirror.MirrorContext;
import dev.shardlog.bucket.Bucket;
import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Futures;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Compares a mirror's bucket with its last mark. Objects were read back when they were stored, so it only looks that they exist. */
final class MirrorAudit {
    private static final int CALLS_AT_ONCE = 32;

    private final MirrorMark mark;
    private final Bucket folder;
    private final Set<String> lacking = new TreeSet<>();
    private final Map<SegmentId, Long> shortSegments = new TreeMap<>();
    private final Set<String> lostSnapshots = new TreeSet<>();

    private MirrorAudit(MirrorMark mark, Bucket folder) {
        this.mark = mark;
        this.folder = folder;
    }

    static CompletableFuture<MirrorAudit> run(
            MirrorMarks.Last last, Bucket folder, MirrorPromotion.Packs packs, MirrorContext.Manifests manifests) {
        MirrorAudit audit = new MirrorAudit(last.mark(), folder);
        if (!last.whole()) {
            audit.lacking.add("its latest marks, so it is whole only as of an earlier instant");
        }
        ClusterState state = last.mark().state();
        List<String> snapshots = Stream.concat(
                        SnapshotPointers.manifests(state).values().stream(),
                        Bases.of(state).all().stream().map(Base::manifest))
                .distinct()
                .toList();
        return each(
                        state.shards(),
                        shard -> packs.listedIn(folder, shard.number())
                                .thenAccept(listed -> audit.compare(shard, listed)))
                .thenCompose(done -> folder.listAll(SnapshotPointers.PREFIX, ""))
                .thenApply(items -> items.stream().map(Bucket.Item::key).collect(Collectors.toSet()))
                .thenCompose(listed -> each(
                        snapshots,
                        manifest -> manifests
                                .objectsOf(manifest, folder)
                                .thenCompose(keys -> audit.compare(manifest, keys, listed))))
                .thenApply(done -> audit);
    }

    /** As lines for the operator. */
    List<String> lacking() {
        return List.copyOf(lacking);
    }

    /** The mark without all that. */
    MirrorMark left() {
        return lacking.isEmpty() ? mark : mark.after(shortSegments, lostSnapshots);
    }

    private void compare(Shard shard, Map<SegmentId, Long> listed) {
        for (Segment segment : shard.chain().segments()) {
            long found = listed.getOrDefault(segment.storedAs(), 0L);
            if (found < mark.lengthOf(segment)) {
                shortSegments.put(segment.storedAs(), found);
                lacking.add("segment " + segment.storedAs() + ", from position " + segment.positionAfter(found)
                        + " of shard " + shard.number());
            }
        }
    }

    private CompletableFuture<Void> compare(String manifest, Optional<Set<String>> keys, Set<String> listed) {
        if (keys.isEmpty()) {
            lose(manifest, manifest);
        }
        return each(
                keys.orElse(Set.of()).stream()
                        .filter(key -> !listed.contains(key))
                        .toList(),
                key -> folder.get(key, 0, 1).thenAccept(found -> {
                    if (found.isEmpty()) {
                        lose(manifest, key);
                    }
                }));
    }

    private void lose(String manifest, String key) {
        lostSnapshots.add(manifest);
        lacking.add(key);
    }

    private static <T> CompletableFuture<Void> each(List<T> items, Function<T, CompletableFuture<Void>> call) {
        CompletableFuture<Void> all = completedFuture(null);
        for (List<T> some :
                items.stream().gather(Gatherers.windowFixed(CALLS_AT_ONCE)).toList()) {
            all = all.thenCompose(
                    before -> Futures.all(some.stream().map(call).toList()).thenRun(() -> {}));
        }
        return all;
    }
}
