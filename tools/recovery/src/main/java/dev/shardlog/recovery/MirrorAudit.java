package dev.shardlog.recovery;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.archive.MirrorMarks;
import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.ReadBack;
import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.MirrorMark;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.SnapshotPointers;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Gatherers;
import java.util.stream.Stream;

/** Compares a mirror's bucket with its last mark, and reads back all that this names. Another run reads only what has not passed. */
final class MirrorAudit {
    /** Each has a pack in hand. */
    private static final int READERS = 8;

    private final ReadBack copy;
    private final Worker worker;
    private final MirrorPromotion.Packs packs;
    private final ReadBack.SnapshotVerifier verifier;
    private final Map<SegmentId, Long> soundLengths = new TreeMap<>();

    MirrorAudit(Loop loop, Bucket folder, MirrorPromotion.Packs packs, ReadBack.SnapshotVerifier verifier) {
        this.copy = new ReadBack(loop, folder);
        this.worker = loop.worker("read-back");
        this.packs = packs;
        this.verifier = verifier;
    }

    /**
     * @param left the mark without what is lacking
     * @param lacking as lines for the operator
     */
    record Findings(MirrorMark left, List<String> lacking) {}

    CompletableFuture<Findings> run(MirrorMarks.Last last) {
        MirrorMark mark = last.mark();
        ClusterState state = mark.state();
        Set<String> lacking = new TreeSet<>();
        Map<SegmentId, Long> shortSegments = new TreeMap<>();
        Set<String> lostSnapshots = new TreeSet<>();
        if (!last.whole()) {
            lacking.add("its latest marks, so it is whole only as of an earlier instant");
        }
        List<String> manifests = Stream.concat(
                        SnapshotPointers.manifests(state).values().stream(),
                        Bases.of(state).all().stream().map(Base::manifest))
                .distinct()
                .toList();
        return each(
                        state.shards(),
                        shard -> verify(mark, shard).thenRun(() -> {
                            for (Segment segment : shard.chain().segments()) {
                                long found = soundLengths.getOrDefault(segment.storedAs(), 0L);
                                if (found < mark.lengthOf(segment)) {
                                    shortSegments.put(segment.storedAs(), found);
                                    lacking.add("segment " + segment.storedAs() + ", from position "
                                            + segment.positionAfter(found) + " of shard " + shard.number());
                                }
                            }
                        }))
                .thenCompose(done -> each(
                        manifests,
                        manifest -> verifier.unsound(manifest, copy, worker).thenAccept(unsound -> {
                            lacking.addAll(unsound);
                            if (!unsound.isEmpty()) {
                                lostSnapshots.add(manifest);
                            }
                        })))
                .thenApply(done -> new Findings(
                        lacking.isEmpty() ? mark : mark.after(shortSegments, lostSnapshots), List.copyOf(lacking)));
    }

    private CompletableFuture<?> verify(MirrorMark mark, Shard shard) {
        Map<SegmentId, Long> wanted = new TreeMap<>();
        shard.chain().segments().forEach(segment -> wanted.put(segment.storedAs(), mark.lengthOf(segment)));
        return packs.verify(copy, shard.number(), wanted, soundLengths);
    }

    private static <T> CompletableFuture<Void> each(List<T> items, Function<T, CompletableFuture<Void>> call) {
        CompletableFuture<Void> all = completedFuture(null);
        for (List<T> some :
                items.stream().gather(Gatherers.windowFixed(READERS)).toList()) {
            all = all.thenCompose(
                    before -> Futures.all(some.stream().map(call).toList()).thenRun(() -> {}));
        }
        return all;
    }
}
