package dev.shardlog.cluster;

import static java.util.Objects.requireNonNull;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Wire;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * A state of the metadata, with how much of each shard's log and which snapshots the {@link Mirror} has for it. The log goes at least
 * as far as anything that the state refers to.
 *
 * @param state without the mirror's own values, and with only the snapshots and bases that the mirror has
 * @param lengths by shard, the offsets of its open segment that count. Ended segments are whole
 * @param asOfMicros every write that was acknowledged before this date lies in that log
 */
public record MirrorMark(ClusterState state, List<Long> lengths, long asOfMicros) {
    private static final String KEY = ValueKey.MIRROR_MARK.text();

    /** The rest of a mark, which is stored as one of its state's values. */
    record Header(List<Long> lengths, long asOfMicros) {}

    /** One shard's chain, and the length of its open segment. */
    public record Log(Chain chain, long length) {}

    /** @param snapshots take the place of all pointers and bases that the state has */
    public static MirrorMark of(ClusterState state, List<Log> logs, Map<String, Stored> snapshots, long asOfMicros) {
        Draft draft = new Draft(state, false);
        draft.shards().replaceAll(shard -> shard.with(logs.get(shard.number()).chain()));
        draft.values()
                .keySet()
                .removeIf(key -> Stream.of(Mirror.PREFIX, SnapshotPointers.PREFIX, Bases.PREFIX)
                        .anyMatch(key::startsWith));
        draft.values().putAll(snapshots);
        return new MirrorMark(
                draft.finishAt(state.version()), logs.stream().map(Log::length).toList(), asOfMicros);
    }

    /** The form in which it is stored. */
    public ClusterState asState() {
        Draft draft = new Draft(state, false);
        draft.values().put(KEY, new Stored(state.version(), Wire.encode(new Header(lengths, asOfMicros))));
        return draft.finishAt(state.version());
    }

    public static MirrorMark fromState(ClusterState stored) {
        Header header = Wire.decode(requireNonNull(stored.values().get(KEY)).bytes(), Header.class);
        Draft draft = new Draft(stored, false);
        draft.values().remove(KEY);
        return new MirrorMark(draft.finishAt(stored.version()), header.lengths(), header.asOfMicros());
    }

    /**
     * What is left of it in a bucket that has lost objects. A segment's lost end becomes a gap. A partition whose snapshot is lost
     * starts from its log if that has all, and otherwise keeps the pointer, so that it waits and says why.
     *
     * @param left the offsets that are left of each segment that is short, by the id under which it is stored
     * @param manifests those of the snapshots and bases that are not whole
     */
    public MirrorMark after(Map<SegmentId, Long> left, Set<String> manifests) {
        Map<String, Stored> snapshots = new TreeMap<>(state.values(SnapshotPointers.PREFIX));
        Bases.of(state).all().stream()
                .filter(base -> !manifests.contains(base.manifest()))
                .forEach(base ->
                        snapshots.put(base.key(), requireNonNull(state.values().get(base.key()))));
        Map<String, String> current = SnapshotPointers.manifests(state);
        state.layout().partitions().stream()
                .filter(partition -> partition.shards().stream()
                        .allMatch(shard -> state.shard(shard).chain().head() == 0))
                .map(SnapshotPointers::keyOf)
                .filter(key -> manifests.contains(current.getOrDefault(key, "")))
                .forEach(snapshots::remove);
        return of(
                state,
                state.shards().stream().map(shard -> shortened(shard, left)).toList(),
                snapshots,
                asOfMicros);
    }

    private Log shortened(Shard shard, Map<SegmentId, Long> left) {
        Chain chain = shard.chain();
        List<Segment> segments = new ArrayList<>();
        long length = 0;
        for (Segment segment : chain.segments()) {
            length = left.getOrDefault(segment.storedAs(), lengthOf(segment));
            length = length < segment.openingLength() ? 0 : length;
            Segment.End end = segment.end();
            segments.add(new Segment(
                            segment.id(),
                            segment.copy(),
                            segment.backend(),
                            segment.placement(),
                            segment.start(),
                            segment.extraBlocks(),
                            length > 0,
                            end == null ? null : new Segment.End(length, end.atMicros(), end.bytes()))
                    .withHoles(segment.holes()));
        }
        return new Log(new Chain(chain.epoch(), chain.copies(), segments), length);
    }

    /** The offsets that the mirror has of one of the state's segments. */
    public long lengthOf(Segment segment) {
        Segment.End end = segment.end();
        return end == null ? lengths.get(segment.id().shard()) : segment.checkpointed() ? end.length() : 0;
    }

    /** The first position of a shard that the mirror lacks. */
    public long endOf(int shard) {
        return requireNonNull(state.shard(shard).chain().open()).positionAfter(lengths.get(shard));
    }

    /** The first position that the next mark needs, if no later snapshot has been copied by then. */
    public long neededOf(int shard) {
        return Math.min(endOf(shard), SnapshotPointers.leastPositionOf(state, shard));
    }
}
