package dev.shardlog.writer.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.reader.AskProgress.Progress;
import dev.shardlog.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

/** One shard and two model copies, in steps of 5 ms. Rates are in writes a second. */
class FeedCreditTest {
    private static final int STEP_MS = 5;
    private static final int STEPS_PER_SECOND = 1000 / STEP_MS;
    private static final int SPEED = 10_000;
    private static final int LIGHT = 200;
    private static final int VERY_LIGHT = 50;
    private static final int ENTRY_WRITES = 10;

    private static final class Replica {
        final String name;
        int appliesPerSecond = SPEED;
        int indexesPerSecond = SPEED;
        boolean answers = true;
        boolean getsLog = true;
        boolean hasText = true;
        boolean recovering;
        long roomForText = Long.MAX_VALUE / 2;
        long applied;
        long searchable;
        long worstBacklog;

        Replica(String name) {
            this.name = name;
        }
    }

    private final FeedCredit credit = new FeedCredit(0);
    private final Replica first = new Replica("first");
    private final Replica second = new Replica("second");
    private final List<Replica> replicas = new ArrayList<>(List.of(first, second));
    private final List<Long> tails = new ArrayList<>();
    private final Random random = new Random(1);
    private long leastReportGapMs;

    /** How long a write takes to pass a copy, however few come with it. */
    private int delayMs;

    /** Whether other shards keep the copies busy meanwhile. */
    private boolean alwaysBusy;

    private long tail;
    private long nowMs;
    private long reportedMs;
    private long turnedAway;

    /** Returns the rate that was taken. What is turned away is not sent again. */
    private long feed(int perSecond, double seconds) {
        long before = tail;
        double due = 0;
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            nowMs += STEP_MS;
            long periodMs = (credit.needsNews() ? FeedPacer.SHORT_PERIOD : FeedPacer.PERIOD).toMillis();
            boolean reports = nowMs - reportedMs >= Math.max(periodMs, leastReportGapMs);
            if (reports) {
                reportedMs = nowMs;
                credit.update(nowNs());
            }
            tails.add(tail);
            replicas.forEach(replica -> work(replica, reports));
            for (due += (double) perSecond / STEPS_PER_SECOND; due >= ENTRY_WRITES; due -= ENTRY_WRITES) {
                turnedAway += offer(ENTRY_WRITES, false) ? 0 : 1;
            }
        }
        return (long) ((double) (tail - before) / seconds);
    }

    private boolean offer(int writes, boolean small) {
        boolean admitted = credit.admits(small, nowNs());
        if (admitted) {
            credit.take(writes, small, nowNs());
            tail += writes;
        }
        return admitted;
    }

    private long nowNs() {
        return nowMs * 1_000_000;
    }

    private void work(Replica replica, boolean reports) {
        long before = replica.applied;
        int mostInStep = replica.appliesPerSecond / STEPS_PER_SECOND;
        long arrived = Math.max(replica.applied, tails.get(Math.max(0, tails.size() - 1 - delayMs / STEP_MS)));
        boolean busy = replica.getsLog && (replica.applied < arrived || alwaysBusy);
        replica.searchable =
                Math.min(replica.applied, replica.searchable + replica.indexesPerSecond / STEPS_PER_SECOND);
        replica.applied = Math.min(arrived, replica.applied + (busy ? mostInStep : 0));
        replica.applied = Math.min(replica.applied, replica.searchable + replica.roomForText);
        replica.worstBacklog = Math.max(replica.worstBacklog, tail - replica.applied);
        replica.recovering &= tail - replica.searchable > SPEED * 3 / 2;
        long text = replica.applied - replica.searchable;
        if (replica.answers && reports) {
            boolean shortOfRoom = text > replica.roomForText / 4 * 3;
            boolean seenBusy = busy && (alwaysBusy || random.nextDouble() * mostInStep <= arrived - before);
            credit.hear(
                    replica.name,
                    List.of(new Progress(
                            0,
                            replica.applied,
                            replica.searchable,
                            seenBusy,
                            replica.hasText && text > 2000,
                            shortOfRoom,
                            replica.recovering,
                            null)),
                    Map.of(0, tail),
                    nowNs());
        }
    }

    private void setSpeed(int perSecond) {
        replicas.forEach(replica -> replica.appliesPerSecond = perSecond);
    }

    @Test
    void aFeedThatTheCopiesCanFollowMeetsNoLimit() {
        assertThat(feed(SPEED, 60)).isEqualTo(SPEED);
        assertThat(credit.isLimited()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 30000, 1", "1500, 30000, 1", "5000, 15000, 4", "5000, 30000, 1", "9000, 13500, 6"})
    void aBurstThatLeavesTwoSecondsOfWorkIsNotPaced(int usual, int burst, int seconds) {
        feed(usual, 30);
        feed(burst, seconds);
        feed(usual, 30);
        assertThat(turnedAway).isZero();
    }

    @Test
    void aLoadThatGrowsTenfoldInTenSecondsIsNotPacedThoughTheCopiesAreSlow() {
        delayMs = 300;
        feed(SPEED / 10, 20);
        for (int tenths = 1; tenths <= 10; tenths++) {
            feed(SPEED * tenths / 10, 1);
        }
        assertThat(turnedAway).isZero();
    }

    @ParameterizedTest
    @CsvSource({"1250, 100, 8, 10000", "5000, 500, 4, 25000"})
    void whatAStallKeptBackFollowsAtOnce(int usual, int inStall, int seconds, int after) {
        feed(usual, 20);
        feed(inStall, seconds);
        feed(after, 1);
        assertThat(turnedAway).isZero();
    }

    @Test
    void busyCopiesThatHaltForTwoSecondsCauseNoLimit() {
        alwaysBusy = true;
        delayMs = 250;
        feed(SPEED / 2, 30);
        setSpeed(0);
        feed(SPEED / 2, 2);
        setSpeed(SPEED);
        feed(SPEED / 2, 10);
        assertThat(turnedAway).isZero();
    }

    @Test
    void coldCopiesThatApplyNothingAtFirstCauseNoLimit() {
        setSpeed(0);
        feed(SPEED / 2, 2);
        setSpeed(SPEED);
        feed(SPEED / 2, 10);
        assertThat(turnedAway).isZero();
    }

    @Test
    void copiesThatHaltForASecondCauseNoLimit() {
        feed(SPEED / 2, 10);
        setSpeed(0);
        feed(SPEED / 2, 1);
        setSpeed(SPEED);
        feed(SPEED / 2, 2);
        assertThat(turnedAway).isZero();
        assertThat(credit.isLimited()).isFalse();
    }

    @ParameterizedTest
    @CsvSource({"0, 1000", "1000, 100", "3333, 100", "5000, 1000"})
    void aFloodGetsTheCopiesSpeedAndLeavesThemLittleBehind(int usual, long mostBehindMs) {
        feed(usual, 20);
        feed(3 * SPEED, 15);
        first.worstBacklog = 0;
        assertThat(feed(3 * SPEED, 600)).isBetween(SPEED * 95L / 100, SPEED * 101L / 100);
        assertThat(first.worstBacklog).isLessThan(SPEED * mostBehindMs / 1000);
    }

    @ParameterizedTest
    @ValueSource(ints = {SPEED, SPEED * 8 / 10})
    void floodsOnAVeryLightLoadNeverPutACopyATenthOfASecondBehind(int secondsSpeed) {
        second.appliesPerSecond = secondsSpeed;
        feed(VERY_LIGHT, 20);
        for (int flood = 0; flood < 2; flood++) {
            assertThat(feed(3 * SPEED, 600)).isGreaterThan(secondsSpeed * 95L / 100);
            feed(VERY_LIGHT, 3);
            assertThat(credit.isLimited()).isFalse();
        }
        assertThat(second.worstBacklog).isLessThan(secondsSpeed / 10);
    }

    @ParameterizedTest
    @ValueSource(ints = {SPEED / 10, SPEED / 2})
    void theUsualLoadIsFreeAgainAfterASurgeThoughTheCopiesHaveBecomeSlow(int usual) {
        feed(usual, 20);
        delayMs = 250;
        feed(3 * SPEED, 2);
        assertThat(credit.isLimited()).isTrue();
        feed(usual, 4);
        assertThat(credit.isLimited()).isFalse();
    }

    @Test
    void aLightLoadIsNotPacedForCopiesThatHaltForSeconds() {
        feed(LIGHT, 20);
        setSpeed(0);
        feed(LIGHT, 2);
        setSpeed(SPEED);
        feed(LIGHT, 5);
        assertThat(turnedAway).isZero();
    }

    @Test
    void aFloodOnAnIdlePartitionLeavesTheCopiesUnderASecondBehind() {
        feed(3 * SPEED, 620);
        assertThat(tail - first.applied).as("writes behind").isLessThan(SPEED);
    }

    @Test
    void aLoadThatFollowsAFinishedFloodMeetsNoLimit() {
        feed(3 * SPEED, 20);
        feed(0, 1);
        assertThat(credit.isLimited()).as("still limited").isFalse();
    }

    @Test
    void aFirstLoadKeepsItsPaceOnCopiesThatAreStarvedOfCpu() {
        delayMs = 1000;
        alwaysBusy = true;
        feed(3 * SPEED, 60);
        assertThat(feed(3 * SPEED, 60)).isGreaterThan(SPEED * 40L / 100);
    }

    @Test
    void onlyABacklogOfSecondsIsAReasonToAskEarly() {
        feed(SPEED, 10);
        offer(SPEED, false);
        assertThat(credit.needsNews()).isFalse();
        offer(14 * SPEED, false);
        assertThat(credit.needsNews()).isTrue();
    }

    @Test
    void aFloodOnALightLoadKeepsEvenTheSlowerCopyWithinATenthOfASecond() {
        second.appliesPerSecond = SPEED * 8 / 10;
        feed(LIGHT, 20);
        for (int flood = 0; flood < 2; flood++) {
            feed(3 * SPEED, 4);
            assertThat(second.worstBacklog).isLessThan(SPEED);
            second.worstBacklog = 0;
            assertThat(feed(3 * SPEED, 60)).isGreaterThan(second.appliesPerSecond * 95L / 100);
            assertThat(second.worstBacklog).isLessThan(second.appliesPerSecond / 10);
            feed(LIGHT, 3);
            assertThat(credit.isLimited()).isFalse();
        }
    }

    @Test
    void aDelayThatTheFloodDoesNotCauseCostsItLittle() {
        feed(LIGHT, 20);
        feed(3 * SPEED, 10);
        delayMs = 150;
        feed(3 * SPEED, 10);
        assertThat(feed(3 * SPEED, 120)).isGreaterThan(SPEED * 70L / 100);
    }

    @Test
    void copiesWhoseReportsComeSeldomDoNotRunDry() {
        leastReportGapMs = 250;
        feed(3 * SPEED, 20);
        assertThat(feed(3 * SPEED, 60)).isGreaterThan(SPEED * 85L / 100);
    }

    @Test
    void slowIndexingPacesAFeedThatIsAppliedAtOnce() {
        setSpeed(10 * SPEED);
        feed(3 * SPEED, 30);
        assertThat(feed(3 * SPEED, 600)).isGreaterThan(SPEED * 95L / 100);
        assertThat(tail - first.searchable).isLessThan(2L * SPEED);
    }

    @Test
    void slowSegmentsWithLittleTextSlowNoFeed() {
        replicas.forEach(replica -> replica.indexesPerSecond = SPEED / 2);
        replicas.forEach(replica -> replica.hasText = false);
        assertThat(feed(SPEED, 30)).isEqualTo(SPEED);
    }

    @Test
    void aFloodOfTextStopsBeforeTheBufferIsFullSoThatPricesPass() {
        setSpeed(10 * SPEED);
        replicas.forEach(replica -> replica.roomForText = SPEED * 4 / 5);
        feed(2 * SPEED, 10);
        for (int seconds = 0; seconds < 30; seconds++) {
            assertThat(feed(2 * SPEED, 1)).isGreaterThan(SPEED * 85L / 100);
            assertThat(tail - first.searchable).isLessThan(first.roomForText);
            assertThat(offer(1, true)).isTrue();
        }
    }

    @Test
    void aFeedThatIsThirtyTimesTooFastIsLimitedWithinAThirdOfASecond() {
        assertThat(feed(30 * SPEED, 1)).isLessThan(10L * SPEED);
    }

    @ParameterizedTest
    @CsvSource({"0, 1", "5000, 7"})
    void theLimitEndsSoonAfterTheFlood(int after, int seconds) {
        feed(3 * SPEED, 60);
        feed(after, seconds);
        assertThat(credit.isLimited()).isFalse();
    }

    @ParameterizedTest
    @ValueSource(ints = {250, 1000})
    void copiesThatAreStarvedOfCpuGetTheirUsualLoadAgainAfterAStall(int theirDelayMs) {
        delayMs = theirDelayMs;
        alwaysBusy = true;
        feed(SPEED / 2, 10);
        setSpeed(0);
        feed(SPEED / 2, 3);
        assertThat(credit.isLimited()).isTrue();
        setSpeed(SPEED);
        feed(SPEED / 2, theirDelayMs < 1000 ? 3 : 30);
        assertThat(feed(SPEED / 2, 10)).isEqualTo(SPEED / 2);
        assertThat(credit.isLimited()).isFalse();
    }

    @Test
    void oneSlowCopySlowsNoFeedAndStopsNoneOnceItIsTheLast() {
        second.appliesPerSecond = SPEED / 2;
        assertThat(feed(SPEED, 600)).isEqualTo(SPEED);
        first.answers = false;
        feed(SPEED, 5);
        assertThat(feed(SPEED, 10)).isBetween(SPEED / 5L, SPEED / 3L);
    }

    /** The second copy is away for 10 s. */
    private void returnBehind(int perSecond) {
        second.answers = false;
        second.getsLog = false;
        feed(perSecond, 10);
        second.answers = true;
        second.getsLog = true;
        second.recovering = true;
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyCatchesUpDuringAFlood(boolean otherIsUp) {
        feed(LIGHT, 20);
        feed(3 * SPEED, 10);
        returnBehind(3 * SPEED);
        first.answers = otherIsUp;
        assertThat(feed(3 * SPEED, 25)).isGreaterThan(SPEED * 45L / 100);
        assertThat(second.recovering).isFalse();
    }

    @Test
    void alsoIfIndexingIsTheSlowerStage() {
        setSpeed(3 * SPEED);
        feed(LIGHT, 20);
        feed(3 * SPEED, 20);
        returnBehind(3 * SPEED);
        assertThat(feed(3 * SPEED, 25)).isGreaterThan(SPEED * 45L / 100);
        assertThat(second.recovering).isFalse();
    }

    /** The copy that keeps up has room, and so applies in a tenth of its time. The other applies only as fast as it indexes. */
    @Test
    void alsoIfItsBufferIsFullOfText() {
        setSpeed(10 * SPEED);
        replicas.forEach(replica -> replica.roomForText = 4L * SPEED);
        feed(LIGHT, 20);
        feed(3 * SPEED, 20);
        returnBehind(3 * SPEED);
        assertThat(feed(3 * SPEED, 25)).isGreaterThan(SPEED * 45L / 100);
        assertThat(second.recovering).isFalse();
    }

    @Test
    void butNotIfItIsFarSlowerThanTheOther() {
        setSpeed(10 * SPEED);
        replicas.forEach(replica -> replica.roomForText = 4L * SPEED);
        feed(3 * SPEED, 20);
        second.indexesPerSecond = SPEED / 5;
        returnBehind(3 * SPEED);
        feed(3 * SPEED, 15);
        assertThat(feed(3 * SPEED, 30)).isGreaterThan(SPEED * 90L / 100);
    }

    /** Its wait for the log was too short for it to count as recovering. */
    @Test
    void anEqualCopyThatFellBehindInAFloodOfTextCatchesUp() {
        fallBehindInAFloodOfText();
        assertThat(feed(3 * SPEED, 60)).isGreaterThan(SPEED * 45L / 100);
        assertThat(tail - second.searchable).isLessThan(3L * SPEED);
    }

    @Test
    void oneThatIsAlsoFarSlowerIsLeftBehind() {
        fallBehindInAFloodOfText();
        second.indexesPerSecond = SPEED / 5;
        feed(3 * SPEED, 15);
        assertThat(feed(3 * SPEED, 30)).isGreaterThan(SPEED * 90L / 100);
    }

    /** A full buffer is less text than a flood may keep waiting, so only applying shows the backlog. */
    private void fallBehindInAFloodOfText() {
        setSpeed(10 * SPEED);
        replicas.forEach(replica -> replica.roomForText = SPEED * 4 / 5);
        feed(3 * SPEED, 20);
        second.getsLog = false;
        feed(3 * SPEED, 9);
        second.getsLog = true;
        assertThat(tail - second.applied).isGreaterThan(5L * SPEED);
    }

    @Test
    void aFloodThatBeginsWhileTheLastCopyCatchesUpIsLimited() {
        feed(SPEED / 2, 20);
        returnBehind(SPEED / 2);
        first.answers = false;
        feed(3 * SPEED, 60);
        assertThat(second.recovering).isFalse();
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aCopyThatCatchesUpSlowsNoUsualLoad(boolean otherIsUp) {
        feed(SPEED * 7 / 10, 20);
        returnBehind(SPEED * 7 / 10);
        first.answers = otherIsUp;
        feed(SPEED * 7 / 10, 30);
        assertThat(turnedAway).isZero();
        assertThat(second.recovering).isFalse();
    }

    /** The writer has restarted too. The copies have 24 s of work, and the feed leaves them a fifth of their time for it. */
    @Test
    @KnownBug(id = "hang-2004", failsWith = "no copy has caught up")
    void aSteadyFeedYieldsWhileAllCopiesAreFarBehind() {
        tail = 24L * SPEED;
        replicas.forEach(replica -> replica.recovering = true);
        assertThat(feed(SPEED * 8 / 10, 60)).isPositive();
        assertThat(replicas)
                .withFailMessage("no copy has caught up in a minute, and %d entries were turned away", turnedAway)
                .anyMatch(replica -> !replica.recovering);
    }

    /** A copy with nothing to do shows no speed, and one that works off its backlog shows some. */
    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void aSlowCopyThatIsFarBehindPacesNoFeedAfterALull(boolean inText) {
        if (inText) {
            second.indexesPerSecond = SPEED / 5;
            second.roomForText = 5L * SPEED;
        } else {
            second.appliesPerSecond = SPEED / 5;
        }
        assertThat(feed(SPEED * 8 / 10, 60)).isEqualTo(SPEED * 8 / 10);
        feed(0, 15);
        assertThat(feed(SPEED * 8 / 10, 30)).isEqualTo(SPEED * 8 / 10);
    }

    @Test
    void norDoesItOutvoteTwoCopiesThatKeepUpWithATrickle() {
        replicas.add(new Replica("third"));
        second.indexesPerSecond = SPEED / 5;
        second.roomForText = 5L * SPEED;
        feed(SPEED * 8 / 10, 60);
        feed(LIGHT, 15);
        feed(SPEED * 8 / 10, 30);
        assertThat(turnedAway).isZero();
    }

    @Test
    void aCopyThatStandsStillSlowsNoFlood() {
        feed(VERY_LIGHT, 20);
        second.appliesPerSecond = 0;
        feed(3 * SPEED, 5);
        assertThat(feed(3 * SPEED, 30)).isGreaterThan(SPEED * 95L / 100);
        assertThat(first.worstBacklog).isLessThan(SPEED / 10);
    }

    @Test
    void copiesThatGetNothingOfTheLogSlowNoFeed() {
        feed(SPEED, 5);
        replicas.forEach(replica -> replica.getsLog = false);
        assertThat(feed(SPEED, 30)).isEqualTo(SPEED);
    }

    @Test
    void aLimitEndsWithinTwoSecondsOfTheLastCopysDeath() {
        feed(3 * SPEED, 30);
        replicas.forEach(replica -> replica.answers = false);
        feed(3 * SPEED, 2);
        assertThat(feed(3 * SPEED, 10)).isEqualTo(3L * SPEED);
    }

    @Test
    void smallChangesHaveABoundedReserveDuringAFlood() {
        feed(3 * SPEED, 30);
        assertThat(offer(1, false)).isFalse();
        int taken = 0;
        while (taken < 10 * SPEED && offer(1, true)) {
            taken++;
        }
        assertThat(taken).isBetween(SPEED, 2 * SPEED);
    }

    /** Returns the mean rate of these seconds. */
    private long feedWhileSecondOpens(int perSecond, int seconds) {
        second.answers = false;
        long taken = 0;
        for (int nth = 0; nth < seconds; nth++) {
            credit.hearOpening(second.name, nowNs());
            taken += feed(perSecond, 1);
        }
        return taken / seconds;
    }

    @Test
    void aFloodWaitsForACopyThatIsBeingOpenedButNotForEver() {
        feed(LIGHT, 20);
        feed(3 * SPEED, 10);
        assertThat(feedWhileSecondOpens(3 * SPEED, 25)).isBetween(SPEED / 20L, SPEED / 5L);
        feedWhileSecondOpens(3 * SPEED, 10);
        assertThat(feedWhileSecondOpens(3 * SPEED, 20)).isGreaterThan(SPEED * 90L / 100);
    }

    @Test
    void itIsOnlyHalvedIfTwoOthersServe() {
        replicas.add(new Replica("third"));
        feed(LIGHT, 20);
        feed(3 * SPEED, 10);
        assertThat(feedWhileSecondOpens(3 * SPEED, 25)).isBetween(SPEED * 2L / 5, SPEED * 3L / 5);
    }

    @Test
    void aSteadyLoadDoesNot() {
        feed(SPEED / 2, 30);
        feedWhileSecondOpens(SPEED / 2, 20);
        assertThat(turnedAway).isZero();
    }
}
