package dev.shardlog.simulator;

import static java.util.Objects.requireNonNull;

import dev.shardlog.cluster.Role;
import dev.shardlog.log.Batch;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Bundle;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.testkit.Rot;
import dev.shardlog.testkit.StoredBlocks;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import java.util.stream.Stream;

/** Looks at the brokers' disks and the bucket, to see whether every copy exists that a green cluster claims. */
public final class Copies {
    private static final int WANTED = 3;

    /** An announced segment has no positions yet. */
    private static final Pattern WAIT = Pattern.compile(
            "waits for a sound copy of (?:position (\\d+) of shard (\\d+)|offset 0 of segment ((\\d+)-\\d+-\\d+))");

    private Copies() {}

    /** The first ended segment that lacks a sound copy, in words; empty if none does. */
    public static String missing(SimCluster cluster) {
        return missingOnBrokers(cluster).or(() -> missingInPacks(cluster)).orElse("");
    }

    /** A segment that has left the brokers must have every block in its packs. */
    private static Optional<String> missingInPacks(SimCluster cluster) {
        Map<SegmentId, BitSet> offsets = new HashMap<>();
        blocksInBucket(cluster, Keys.SPARES)
                .forEach(block -> offsets.computeIfAbsent(block.segment(), unseen -> new BitSet())
                        .set((int) block.offset(), (int) block.nextOffset()));
        return segments(cluster)
                .filter(segment -> segment.placement().equals(Placement.SPARE))
                .filter(segment -> !isWhole(segment, offsets))
                .map(segment -> "a block missing from the packs of " + segment)
                .findFirst();
    }

    private static Optional<String> missingOnBrokers(SimCluster cluster) {
        Map<SegmentId, Integer> whole = new HashMap<>();
        for (String broker : cluster.names(Role.BROKER)) {
            Map<SegmentId, BitSet> offsets = new HashMap<>();
            for (Rot.Key block : Rot.soundBlocks(cluster.node(broker).disk())) {
                offsets.computeIfAbsent(block.segment(), unseen -> new BitSet())
                        .set((int) block.offset(), (int) block.offset() + block.span());
            }
            cluster.state()
                    .segmentsOn(broker)
                    .filter(segment -> isWhole(segment, offsets))
                    .forEach(segment -> whole.merge(segment.id(), 1, Integer::sum));
        }
        return segments(cluster)
                .filter(segment -> segment.backend().equals(SimCluster.BROKERS) && endedLength(segment) > 0)
                .filter(segment -> whole.getOrDefault(segment.id(), 0) < WANTED)
                .map(segment -> whole.getOrDefault(segment.id(), 0) + " sound copies of " + segment)
                .findFirst();
    }

    private static Stream<Segment> segments(SimCluster cluster) {
        return cluster.state().shards().stream().flatMap(shard -> shard.chain().segments().stream());
    }

    private static boolean isWhole(Segment segment, Map<SegmentId, BitSet> offsets) {
        return offsets.getOrDefault(segment.storedAs(), new BitSet()).nextClearBit(0) >= endedLength(segment);
    }

    /**
     * Whether a takeover waits for a block that is really gone, and that nobody was told of. Beside damage and a lost disk,
     * a block that only one broker ever had looks like one that was acknowledged, so promise 1 has its shard wait.
     */
    static boolean aShardRightlyWaits(SimCluster cluster, History history) {
        List<MatchResult> waits = cluster.names(Role.WRITER).stream()
                .flatMap(writer ->
                        WAIT.matcher(cluster.condition(writer).waitingFor()).results())
                .toList();
        return !waits.isEmpty()
                && waits.stream()
                        .allMatch(wait -> wait.group(1) != null
                                ? isGone(
                                        cluster,
                                        history,
                                        Integer.parseInt(wait.group(2)),
                                        Long.parseLong(wait.group(1)))
                                : isAnnouncedAndGone(cluster, history, Integer.parseInt(wait.group(4)), wait.group(3)));
    }

    private static boolean isGone(SimCluster cluster, History history, int shard, long position) {
        Segment open = requireNonNull(cluster.state().shard(shard).chain().open());
        long offset = open.offsetOf(position);
        return history.records(shard).stream().allMatch(record -> record.position() < position)
                && soundBlocks(cluster, open).noneMatch(block -> block.offset() == offset);
    }

    /** No block of it is left, and the segment before it has every write from its start on that anybody was told of, with no hole below them. */
    private static boolean isAnnouncedAndGone(SimCluster cluster, History history, int shard, String id) {
        Chain chain = cluster.state().shard(shard).chain();
        Segment announced = chain.announced();
        Segment open = chain.open();
        if (announced == null || open == null || !announced.id().toString().equals(id)) {
            return false;
        }
        BitSet offsets = new BitSet();
        soundBlocks(cluster, open).forEach(block -> offsets.set((int) block.offset(), (int) block.nextOffset()));
        List<LogRecord> kept = new ArrayList<>();
        soundBlocks(cluster, open)
                .filter(block -> block.offset() >= open.openingLength())
                .map(block -> new Batch(open.positionAfter(block.offset()), block))
                .forEach(batch -> batch.decode(batch.position(), batch.next(), kept));
        return soundBlocks(cluster, announced).findAny().isEmpty()
                && history.records(shard).stream()
                        .filter(told -> told.position() >= open.start())
                        .allMatch(told -> open.offsetOf(told.position()) < offsets.nextClearBit(0)
                                && kept.stream().anyMatch(record -> isSame(record, told)));
    }

    private static boolean isSame(LogRecord one, LogRecord other) {
        return one.position() == other.position()
                && one.timestamp() == other.timestamp()
                && Arrays.equals(one.write().doc(), other.write().doc());
    }

    private static Stream<Block> soundBlocks(SimCluster cluster, Segment segment) {
        if (segment.backend().equals(SimCluster.OBJECTS)) {
            return blocksInBucket(cluster, "").filter(block -> block.segment().equals(segment.id()));
        }

        return cluster.names(Role.BROKER).stream()
                .flatMap(broker -> cluster.node(broker).disk().peekSynced().stream())
                .flatMap(bytes -> StoredBlocks.in("", bytes).values().stream())
                .filter(block -> block.segment().equals(segment.id()));
    }

    private static Stream<Block> blocksInBucket(SimCluster cluster, String prefix) {
        return cluster.bucket().objects().entrySet().stream()
                .filter(object -> object.getKey().startsWith(prefix))
                .map(Map.Entry::getValue)
                .flatMap(bytes -> IntStream.range(0, bytes.length)
                        .boxed()
                        .flatMap(at -> Stream.ofNullable(Block.parse(bytes, at, bytes.length))))
                .flatMap(stored -> Bundle.open(stored).stream());
    }

    private static long endedLength(Segment segment) {
        Segment.End end = segment.end();
        return end == null ? 0 : end.length();
    }
}
