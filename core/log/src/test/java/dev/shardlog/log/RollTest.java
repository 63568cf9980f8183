package dev.shardlog.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.ProducerId;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Rolls whose links never commit. */
class RollTest extends ShardInMemory {
    private SegmentId roll() {
        log.roll();
        return requireNonNull(log.unlinked()).id();
    }

    private ProducerId send() {
        ProducerId producer = ProducerId.issue(node);
        send(producer);
        return producer;
    }

    private ProducerId releaseOverBridgeTo(SegmentId next) {
        ProducerId producer = send();
        open().confirm();
        segments.get(next).confirm();
        assertThat(log.tail()).isEqualTo(log.next());
        return producer;
    }

    private void rebuild() {
        chain = chain.recovering(1000, 1000, false).nextEpoch();
        var scope = new RebuildScope(
                0, List.of(HERE.backend()), place -> true, Duration.ofDays(1), 0, 0, EpochStart.UNKNOWN);
        resume(world.await(takeover().rebuild(scope)));
    }

    private SegmentId holderOf(long position) {
        return requireNonNull(chain.covering(position)).id();
    }

    @Test
    void aTakeoverFinishesARollWhoseCheckpointHasManyBlocks() {
        List<ProducerId> producers = appendFromMany();
        SegmentId next = roll();
        producers.add(releaseOverBridgeTo(next));
        takeOver();
        assertThat(holderOf(producers.size() - 1)).isEqualTo(next);
        assertRemembers(producers);
    }

    @Test
    void aTakeoverDropsARollWhoseSegmentHasNoWrite() {
        append(ProducerId.issue(node));
        SegmentId next = roll();
        send();
        segments.get(next).blocks.removeLast();
        takeOver();
        assertThat(holderOf(1)).isEqualTo(holderOf(0));
        assertThat(log.tail()).isEqualTo(2);
    }

    @Test
    void anHeirThatFinishesARollLeavesItsAnnouncedSegmentEmpty() {
        append(ProducerId.issue(node));
        SegmentId next = roll();
        releaseOverBridgeTo(next);
        Segment announcement = Segment.announcement(0, chain.epoch() + 1, HERE);
        chain = chain.nextEpoch().announce(announcement);
        Inheritance found = world.await(takeover().run());
        new ShardLog(node, reader, tuning, this, 0, chain.epoch(), found, HERE, announcement).observe(chain);
        takeOver();
        assertThat(holderOf(1)).isEqualTo(next);
    }

    @Test
    void aWriteOfAnAbandonedRollIsReleasedOnlyOnceNoTakeoverWouldFinishThatRoll() {
        append(ProducerId.issue(node));
        send();
        roll();
        send();
        log.cut(HERE);
        log.withdrawCut();
        open().confirm();
        assertThat(log.tail()).isEqualTo(2);
        assertThat(log.current().isBroken()).as("a cut is asked for").isTrue();

        assertThat(append(ProducerId.issue(node)).position()).isEqualTo(3);
        assertThat(log.current().isBroken()).isFalse();
        takeOver();
        assertThat(holderOf(3)).isEqualTo(holderOf(0));
    }

    @Test
    void aWriteOfAnAbandonedRollIsAlsoReleasedOnceThatRollsSegmentHasIt() {
        append(ProducerId.issue(node));
        send();
        SegmentId next = roll();
        send();
        log.cut(HERE);
        log.withdrawCut();
        open().confirm();
        segments.get(next).confirm();
        assertThat(log.tail()).isEqualTo(3);
        assertThat(log.mark().position()).as("what consumers may read").isEqualTo(2);
        assertThat(log.current().isBroken()).as("a cut is asked for").isTrue();

        takeOver();
        assertThat(log.tail()).isEqualTo(3);
        assertThat(holderOf(2)).isEqualTo(next);
    }

    @Test
    void aRebuildFinishesARollWhoseSegmentHasEveryWrite() {
        append(ProducerId.issue(node));
        SegmentId next = roll();
        releaseOverBridgeTo(next);
        rebuild();
        assertThat(holderOf(1)).isEqualTo(next);
    }

    @Test
    void aRebuildFinishesARollThatItsSurveyPlacesOtherwiseThanTheOldSegment() {
        append(ProducerId.issue(node));
        SegmentId next = roll();
        releaseOverBridgeTo(next);
        surveyed.put(next, new Placement(List.of(new Placement.Holder("A", 0))));
        rebuild();
        assertThat(holderOf(1)).isEqualTo(next);
    }
}
