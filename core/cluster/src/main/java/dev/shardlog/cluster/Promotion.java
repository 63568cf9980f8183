package dev.shardlog.cluster;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Gap;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/**
 * Turns a {@link MirrorMark} into the first state of a cluster of new nodes. Every segment is read from the mirror's packs, and ends
 * where the mark says. Nothing is searched for, so whatever the old cluster stores later does not exist.
 *
 * @param fresh what a new cluster of those nodes would begin with. Its shards must be as many as the mark's
 */
public record Promotion(MirrorMark mark, Command.Create fresh) {
    /** The jump from the mark's state, once that has the new nodes. */
    public TimelineJump jumpTo(int timeline, long era) {
        ClusterState found = rehoused();
        return new TimelineJump(
                found,
                timeline,
                era,
                Set.copyOf(found.shardNumbers()),
                fresh.settings().expected(),
                Set.of());
    }

    /** @param own as for {@link TimelineJump#firstState} */
    public ClusterState firstState(TimelineJump jump, Command... own) {
        ClusterState jumped = jump.firstState(own);
        // The jump's id stands in for a run of a service that never was.
        Placement nowhere = new Placement(List.of(
                new Placement.Holder(fresh.settings().expected(Role.OBJECT_LOG).getFirst(), (jump.era() >>> 1) | 1)));
        Draft draft = new Draft(jumped, false);
        draft.fences().add(nowhere.holders().getFirst().incarnation());
        draft.shards().replaceAll(shard -> shard.with(closed(shard, nowhere)));
        return draft.finishAt(jumped.version());
    }

    /**
     * The old cluster may have given the positions after the mark, also beyond gaps of its own, so a wider gap follows. It ends at an empty segment, as that of an owner
     * who died before its first block.
     */
    private Chain closed(Shard shard, Placement nowhere) {
        Chain chain = shard.chain();
        Stream<Segment> copied = chain.segments().stream().map(segment -> {
            Segment.End end = segment.end();
            long length = mark.lengthOf(segment);
            return new Segment(
                            segment.id(),
                            segment.copy(),
                            LogArchive.BACKEND,
                            Placement.SPARE,
                            segment.start(),
                            segment.extraBlocks(),
                            length > 0,
                            end == null
                                    ? new Segment.End(length, mark.asOfMicros(), 0)
                                    : new Segment.End(length, end.atMicros(), end.bytes()))
                    .withHoles(segment.holes());
        });
        Segment empty = Segment.open(
                new SegmentId(shard.number(), chain.epoch(), 0),
                LogArchive.BACKEND,
                nowhere,
                mark.endOf(shard.number()) + Gap.AFTER_PROMOTION);
        return new Chain(
                chain.epoch() + 1,
                chain.copies(),
                Stream.concat(copied, Stream.of(empty)).toList());
    }

    /** Snapshots name the cluster's id, so that stays. */
    private ClusterState rehoused() {
        ClusterState old = mark.state();
        Settings wanted = fresh.settings();
        Draft draft = new Draft(old, false);
        draft.settings = new Settings(
                old.settings().id(),
                wanted.shards(),
                wanted.replicas(),
                wanted.partitions(),
                wanted.retentionMillis(),
                wanted.expected());
        draft.plans = List.of();
        draft.members().clear();
        draft.backends().clear();
        fresh.backends().forEach(spec -> draft.backends().put(spec.name(), spec));
        draft.shards()
                .replaceAll(shard -> new Shard(shard.number(), "", fresh.backend(), 0, fresh.backend(), shard.chain()));
        ValueKey.with(ValueKey.Trait.OF_THESE_NODES)
                .forEach(key -> draft.values().keySet().removeIf(key::covers));
        PlannedHosts.store(draft, fresh.hosts());
        draft.consumers().values().removeIf(Subscription::indexer);
        if (!old.layout().isEmpty()) {
            Layout layout = old.layout();
            layout.next().forEach(partition -> draft.values().remove(SnapshotPointers.keyOf(partition)));
            draft.layout = Layout.NONE;
            CleanupHolds.adopt(
                    draft,
                    new Layout(
                            layout.version() + 1,
                            fresh.place(layout.partitions()),
                            List.of(),
                            layout.unusedId(),
                            true));
        }
        return draft.finishAt(old.version());
    }
}
