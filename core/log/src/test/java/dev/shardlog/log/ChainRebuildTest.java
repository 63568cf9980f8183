package dev.shardlog.log;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;

/** Takeovers from a chain that lacks the latest segments. */
class ChainRebuildTest extends ShardInMemory {
    private static final Duration RETENTION = Duration.ofMinutes(1);

    private final Chain archived = chain;
    private boolean knowsAllPlaces = true;
    private long indexed = Long.MAX_VALUE;
    private long consumed = Long.MAX_VALUE;
    private EpochStart witnessed = EpochStart.UNKNOWN;

    private void recover(Chain from, boolean acceptsLoss) {
        chain = from.recovering(chain.epoch() + 1000, 1000, acceptsLoss).nextEpoch();
        RebuildScope scope = new RebuildScope(
                0, List.of(HERE.backend()), place -> knowsAllPlaces, RETENTION, indexed, consumed, witnessed, false);
        resume(world.await(takeover().rebuild(scope)));
    }

    private long write() {
        return append(ProducerId.issue(node)).position();
    }

    /** Ends the open segment after one more write, and returns it. */
    private SegmentId writeAndRoll() {
        SegmentId ended = log.segment().id();
        write();
        log.roll();
        link();
        return ended;
    }

    @Test
    void writesOfLostEpochsKeepTheirPositionsAndTheirResendsAreKnown() {
        List<ProducerId> producers = appendFromMany();
        for (int owners = 0; owners < 3; owners++) {
            takeOver();
            takeOver();
            producers.add(ProducerId.issue(node));
            append(producers.getLast());
            log.cut(HERE);
            link();
        }
        recover(archived, false);
        assertThat(chain.head()).isZero();
        assertThat(chain.gaps()).isEmpty();
        assertRemembers(producers);
    }

    @Test
    void aCutThatWasWithdrawnHidesNoLaterWrite() {
        write();
        log.cut(HERE);
        log.withdrawCut();
        write();
        recover(archived, false);
        assertThat(write()).isEqualTo(2);
    }

    @Test
    void aRollCountsOnlyAsFarAsItsOldSegmentGot() {
        write();
        send(ProducerId.issue(node));
        log.roll();
        send(ProducerId.issue(node));
        open().blocks.subList(2, 4).clear();
        recover(archived, false);
        assertThat(write()).isEqualTo(1);
    }

    @Test
    void anIdleRollCountsOnceCleanupHasTakenItsOldSegment() {
        SegmentId first = log.segment().id();
        open().confirm();
        send(ProducerId.issue(node));
        log.roll();
        open().confirm();
        link();
        segments.remove(first);
        recover(Chain.EMPTY, false);
        assertThat(write()).isEqualTo(1);
    }

    @Test
    void aProbeIsNoPartOfTheLog() {
        write();
        node.detach(Probe.run(node, this, log.newSegmentId(), RETENTION));
        recover(archived, false);
        assertThat(write()).isEqualTo(1);
    }

    @Test
    void aHolePassesForCleanupOnlyAfterTheRetention() {
        SegmentId first = writeAndRoll();
        write();
        segments.remove(first);
        assertThatThrownBy(() -> recover(archived, false)).hasMessageContaining("positions 0-0");
        world.runFor(RETENTION.multipliedBy(2));
        recover(archived, false);
        assertThat(chain.head()).isEqualTo(1);
        assertThat(write()).isEqualTo(2);
    }

    @Test
    void anExpiredHolePassesForCleanupOnlyBehindSnapshotsAndConsumers() {
        writeAndRoll();
        segments.remove(writeAndRoll());
        write();
        world.runFor(RETENTION.multipliedBy(2));
        indexed = 1;
        assertThatThrownBy(() -> recover(archived, false)).hasMessageContainingAll("positions 1-1", "no snapshot");
        indexed = 2;
        consumed = 1;
        assertThatThrownBy(() -> recover(archived, false)).hasMessageContainingAll("positions 1-1", "a consumer");
        consumed = 2;
        recover(archived, false);
        assertThat(chain.head()).isEqualTo(2);
        assertThat(chain.gaps()).isEmpty();
        assertThat(write()).isEqualTo(3);
    }

    @Test
    void aRebuildWaitsForAPlaceThatOnlyTheLostMetadataKnew() {
        writeAndRoll();
        knowsAllPlaces = false;
        assertThatThrownBy(() -> recover(archived, false)).hasMessageContaining("backend 'memory'");
    }

    @Test
    void anAcceptedLossLeavesAGapForEachHoleAndAfterTheEnd() {
        writeAndRoll();
        segments.remove(writeAndRoll());
        write();
        recover(archived, true);
        assertThat(chain.gaps()).containsExactly(new Gap(1, 2), new Gap(3, 3 + Gap.AFTER_RECOVERY));
        assertThat(write()).isEqualTo(3 + Gap.AFTER_RECOVERY);
    }

    /** What is left is the same as if the cut's link had committed, and the deposed owner's write had been acknowledged. */
    @Test
    @KnownBug(id = "wrong-1191", failsWith = "the lost write's position")
    void aLostWritesPositionIsNotFilledFromACutWhoseLinkLost() {
        loseTheHeirOfADeposedCut();
        recover(archived, true);
        assertThat(chain.gapAt(1)).as("the lost write's position").isNotNull();
    }

    @Test
    void aWitnessOfTheHeirKeepsADeposedOwnersCopiesOutOfTheLog() {
        witnessed = loseTheHeirOfADeposedCut();
        recover(archived, true);
        assertThat(chain.gaps()).containsExactly(new Gap(1, 1 + Gap.AFTER_RECOVERY));
    }

    @Test
    void aWitnessOfAnEpochThatIsFoundDropsNothing() {
        write();
        takeOver();
        witnessed = new EpochStart(log.epoch(), log.start());
        write();
        recover(archived, false);
        assertThat(write()).isEqualTo(2);
    }

    /** Gives where the heir began. */
    private EpochStart loseTheHeirOfADeposedCut() {
        write();
        ShardLog deposed = log;
        deposed.cut(HERE);
        SegmentId unlinked = deposed.segment().id();
        takeOver();
        SegmentId heirs = log.segment().id();
        assertThat(write()).isEqualTo(1);
        log = deposed;
        send(ProducerId.issue(node));
        // The seal kept that write out of the old segment.
        segments.get(archived.open().id()).blocks.removeIf(block -> block.offset() > 1);
        segments.remove(heirs);
        assertThat(segments).containsKey(unlinked);
        return new EpochStart(heirs.epoch(), 1);
    }

    @Test
    void aLogOfWhichNothingIsLeftBeginsWithAGap() {
        write();
        segments.clear();
        recover(Chain.EMPTY, true);
        assertThat(chain.gaps()).containsExactly(new Gap(0, Gap.AFTER_RECOVERY));
        assertThat(write()).isEqualTo(chain.firstReadable());
    }

    @Test
    void aGapOfTheLostHistoryStaysAGap() {
        write();
        recover(archived, true);
        write();
        recover(archived, false);
        assertThat(chain.gaps()).containsExactly(new Gap(1, 1 + Gap.AFTER_RECOVERY));
        assertThat(write()).isEqualTo(2 + Gap.AFTER_RECOVERY);
    }

    @Test
    void aTakeoverFindsItsCheckpointOnTheOtherSideOfAGap() {
        ProducerId producer = ProducerId.issue(node);
        append(producer);
        recover(archived, true);
        open().blocks.clear();
        takeOver();
        assertThat(append(producer).position()).isZero();
        assertThat(write()).isEqualTo(1 + Gap.AFTER_RECOVERY);
    }
}
