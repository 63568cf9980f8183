package dev.shardlog.log;

import static java.util.Objects.requireNonNull;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.ProducerId;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Rolls whose links never commit. */
class RollTest extends ShardInMemory {
    private SegmentId roll() {
        log.roll();
        return requireNonNull(log.unlinkedAt(log.next())).id();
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
                0, List.of(HERE.backend()), place -> true, Duration.ofDays(1), 0, 0, EpochStart.UNKNOWN, false);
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
    void anHeirThatFinishesARollLeavesItsAnnouncedSegmentEmptyInAnEarlierFormat() {
        format = Origin.ROLL_LEVEL - 1;
        append(ProducerId.issue(node));
        SegmentId next = roll();
        releaseOverBridgeTo(next);
        SegmentId announced = takeOverWithoutLink();
        assertThat(segments).doesNotContainKey(announced);
        takeOver();
        assertThat(holderOf(1)).isEqualTo(next);
    }

    private SegmentId takeOverWithoutLink() {
        Segment announcement = Segment.announcement(0, chain.epoch() + 1, HERE);
        chain = chain.nextEpoch().announce(announcement);
        Inheritance found = world.await(takeover().run());
        log = new ShardLog(node, reader, tuning, this, 0, chain.epoch(), found, HERE, announcement);
        log.observe(chain);
        return announcement.id();
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void writesInAnAnnouncedSegmentOutliveTheRollBeforeIt(boolean losesMetadata) {
        SegmentId first = log.segment().id();
        List<ProducerId> producers = new ArrayList<>(List.of(ProducerId.issue(node)));
        append(producers.getFirst());
        SegmentId rolled = roll();
        producers.add(releaseOverBridgeTo(rolled));
        SegmentId announced = takeOverWithoutLink();
        segments.get(announced).confirm();
        producers.add(ProducerId.issue(node));
        assertThat(append(producers.getLast()).position()).isEqualTo(2);

        assertThat(log.mark()).isEqualTo(new Mark(first, 1));
        assertThat(log.unlinkedAt(0)).isNull();
        assertThat(requireNonNull(log.unlinkedAt(1)).id()).isEqualTo(rolled);
        assertThat(requireNonNull(log.unlinkedAt(1)).endPosition()).hasValue(2);
        assertThat(requireNonNull(log.unlinkedAt(2)).id()).isEqualTo(announced);

        if (losesMetadata) {
            rebuild();
        } else {
            takeOver();
        }
        assertThat(List.of(holderOf(0), holderOf(1), holderOf(2))).containsExactly(first, rolled, announced);
        assertRemembers(producers);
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
