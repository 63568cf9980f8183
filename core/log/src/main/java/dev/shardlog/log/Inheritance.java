package dev.shardlog.log;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Where the last owner stopped, as a {@link Takeover} has found it. No client may be shown any of it until the first link has committed. */
public final class Inheritance {
    final @Nullable Segment last;
    final ProducerTable producers;
    long timestamp;

    /** No batch of the shard has a later one. */
    long orderMicros;

    /** A running time at or after the shard's last deletion, if it may have had one. */
    long deletedMicros = ShardClock.NEVER;

    /** That of the last batch replayed. */
    @Nullable
    RollNote roll;

    private final List<Segment> ended;
    private final long length;
    private @Nullable Link adopted;
    private @Nullable Chain marked;
    private long gap;
    private long idleMicros;
    private boolean tableLacksWrites;

    /** @param ended the segments before {@code last} */
    Inheritance(List<Segment> ended, @Nullable Segment last, long length, ProducerTable producers, long timestamp) {
        this.ended = ended;
        this.last = last;
        this.length = length;
        this.producers = producers;
        this.timestamp = timestamp;
        this.orderMicros = timestamp;
    }

    /** The position that follows what was found. */
    public long end() {
        return last == null ? 0 : last.positionAfter(length);
    }

    /** The new owner leaves a {@link Gap} of so many positions. */
    public void skip(long positions) {
        gap = positions;
    }

    /** The new owner's clock goes on after this time, unless the shard has been written since. A gap is no write. */
    public void credit(IdleTime idle) {
        if (idle.position() <= start() && idle.timestamp() == timestamp) {
            idleMicros = idle.micros();
        }
    }

    /** When the last batch was begun, with the cluster's present time. */
    Now lastStamp(long clusterMicros) {
        return new Now(clusterMicros, timestamp, producers.times().skippedMicros());
    }

    ShardClock resumeClock(Loop loop, LogOwner owner) {
        return producers
                .resumeClock(loop, owner, timestamp)
                .after(lastStamp(owner.nowMicros()), idleMicros, deletedMicros);
    }

    /** Its table of producers does not tell of a loss that the log has had. */
    Inheritance afterLoss() {
        tableLacksWrites = true;
        return this;
    }

    /** After a loss, the shard refuses for good the named producers that this version of the metadata may know. */
    public void endNamedProducersIfLost(long version) {
        if (gap > 0 || tableLacksWrites) {
            producers.named().loseUntil(version);
        }
    }

    /** Replicas find out at the tail that the log has a {@link Hole} which is no gap of this chain yet. */
    Inheritance showingHolesBeyond(Chain chain) {
        Segment open = chain.open();
        if (gap == 0
                && Stream.concat(ended.stream(), Stream.ofNullable(last))
                        .flatMap(segment -> segment.holes().stream())
                        .anyMatch(
                                hole -> open == null || hole.epoch() > open.id().epoch())) {
            skip(Gap.AFTER_LOST_BROKERS);
        }
        return this;
    }

    /** The position that the next write gets. */
    long start() {
        return end() + gap;
    }

    /** @param link adds the last segment, which the chain has only announced, or a roll had begun */
    Inheritance adopting(Link link) {
        adopted = link;
        return this;
    }

    /** Whether a later takeover can tell all that was found from the next segment's first block alone, in a cluster of this format. */
    boolean followsFromOpening(int format) {
        return gap == 0 && (adopted == null || (adopted.roll() && format >= Origin.ROLL_LEVEL));
    }

    /** The roll that the takeover has finished, if any. */
    @Nullable
    RollNote finishedRoll() {
        return adopted != null && adopted.roll() ? RollNote.of(adopted.next()) : null;
    }

    /** The segments that were found take the place of this chain's. */
    Inheritance replacing(Chain chain, RebuildMark mark) {
        marked = chain;
        gap = Math.max(gap, mark.gap());
        return this;
    }

    Origin.Epoch beginning() {
        List<Segment> all = new ArrayList<>(ended);
        if (last != null) {
            all.add(last.ended(new Segment.End(length, 0, 0)));
        }
        return Origin.Epoch.after(all, start());
    }

    /** The new owner's first link. */
    Link linkTo(Segment first, long nowMicros) {
        Segment.End end = new Segment.End(length, nowMicros, 0);
        if (marked == null) {
            return new Link(
                    last == null ? null : last.id(),
                    end,
                    first,
                    adopted,
                    gap,
                    null,
                    last == null ? null : last.spare(),
                    false);
        }
        List<Segment> all = new ArrayList<>(ended);
        if (last != null) {
            all.add(last);
        }
        if (gap > 0 && marked.open() == null && (all.isEmpty() || all.getFirst().start() > 0)) {
            // Only between two segments does a gap differ from what cleanup has taken.
            Segment empty =
                    Segment.open(new SegmentId(first.id().shard(), 1, 0), first.backend(), first.placement(), 0);
            all.addFirst(all.isEmpty() ? empty : empty.ended(new Segment.End(0, nowMicros, 0)));
        }
        ChainPatch rebuilt = ChainPatch.between(marked, new Chain(marked.epoch(), marked.copies(), all));
        return new Link(all.isEmpty() ? null : all.getLast().id(), end, first, null, gap, rebuilt, null, false);
    }
}
