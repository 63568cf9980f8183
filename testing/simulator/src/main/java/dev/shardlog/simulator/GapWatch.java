package dev.shardlog.simulator;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Shard;
import dev.shardlog.cluster.backends.DurableEnds;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Gap;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.testkit.SimBucket;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Tells the {@link History} of gaps, and checks that each was accepted, and takes nothing that was on objects or in spare packs.
 */
final class GapWatch implements Consumer<ClusterState> {
    private final History history;
    private final SimBucket bucket;
    private @Nullable ClusterState beforeLoss;

    /** How many offsets of each segment the spare packs had then. */
    private final Map<SegmentId, Long> spared = new HashMap<>();

    /** What the witnesses still knew after that loss, if it was one of disks. */
    private @Nullable List<DurableEnds> notes;

    GapWatch(History history, SimBucket bucket) {
        this.bucket = bucket;
        this.history = history;
    }

    /** An operator accepts the loss of what this state has on brokers, and of all that came after it. */
    void allow(ClusterState last) {
        beforeLoss = last;
        notes = null;
        spared.clear();
        bucket.keys(Keys.SPARES).stream()
                .map(key -> Keys.parsePack(key).orElseThrow())
                .sorted(Comparator.comparingLong(Keys.Pack::offset))
                .filter(pack -> pack.offset() <= spared.getOrDefault(pack.first(), 0L))
                .forEachOrdered(pack -> spared.merge(pack.first(), pack.next(), Math::max));
    }

    void keepWitnesses(List<DurableEnds> left) {
        notes = left;
    }

    @Override
    public void accept(ClusterState state) {
        for (Shard shard : state.shards()) {
            for (Gap gap : shard.chain().gaps()) {
                if (history.skip(shard.number(), gap)) {
                    History.check(beforeLoss != null, "a gap was accepted", shard.number(), gap.from());
                    requireNonNull(beforeLoss)
                            .shard(shard.number())
                            .chain()
                            .segments()
                            .forEach(segment -> check(segment, gap));
                    excuseAnUnwitnessedHeir(shard, gap);
                }
            }
        }
    }

    /** The known bug wrong-1191. If nothing is left of a later owner, not even a note, no rebuild can tell where the last one that it finds was cut off. */
    private void excuseAnUnwitnessedHeir(Shard rebuilt, Gap gap) {
        int shard = rebuilt.number();
        Chain before = requireNonNull(beforeLoss).shard(shard).chain();
        int found = rebuilt.chain().segments().stream()
                .mapToInt(segment -> segment.id().epoch())
                .filter(epoch -> epoch <= before.epoch())
                .max()
                .orElse(before.epoch());
        List<Segment> heirs = before.segments().stream()
                .filter(segment -> segment.id().epoch() > found)
                .toList();
        if (notes != null
                && notes.stream().allMatch(ends -> ends.of(shard).epoch() <= found)
                && !heirs.isEmpty()
                && heirs.getFirst().start() < gap.from()) {
            Gap lost = new Gap(heirs.getFirst().start(), gap.to());
            heirs.forEach(segment -> check(segment, lost));
            history.forget(shard, lost.from(), gap);
        }
    }

    private void check(Segment segment, Gap gap) {
        long packed = segment.positionAfter(spared.getOrDefault(segment.storedAs(), 0L));
        History.check(
                Math.max(segment.start(), gap.from()) >= Math.min(packed, gap.to()),
                "no write in a spare pack is lost, as of " + segment,
                segment.id().shard(),
                gap.from());
        long end = segment.endPosition().orElseGet(() -> history.readUntil(segment));
        History.check(
                !segment.backend().equals(SimCluster.OBJECTS)
                        || Math.max(segment.start(), gap.from()) >= Math.min(end, gap.to()),
                "no write on objects is lost, as of " + segment,
                segment.id().shard(),
                gap.from());
    }
}
