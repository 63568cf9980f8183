package dev.shardlog.writer.pacing;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.reader.AskProgress.Progress;
import dev.shardlog.testkit.KnownBug;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

/** One shard and two model replicas, in steps of 50 ms. */
class ShardPaceTest {
    private static final int STEPS_PER_SECOND = 20;
    private static final int SPEED = 10_000;
    private static final int ENTRY_WRITES = 50;

    private static final class Replica {
        final String name;
        int appliesPerSecond = SPEED;
        int indexesPerSecond = SPEED;
        boolean answers = true;
        boolean getsLog = true;
        boolean hasText = true;
        long roomForText = Long.MAX_VALUE / 2;
        long applied;
        long searchable;

        Replica(String name) {
            this.name = name;
        }
    }

    private final ShardPace pace = new ShardPace();
    private final Replica first = new Replica("first");
    private final List<Replica> replicas = List.of(first, new Replica("second"));
    private int stepsPerReport = 1;

    /** How long a write takes to pass a copy that other shards keep busy, however few come with it. */
    private int delaySteps;

    private final List<Long> tails = new ArrayList<>();
    private boolean reports;
    private long tail;
    private long nowNs;

    /** Returns the writes a second that were taken. */
    private long feed(int perSecond, int seconds) {
        long before = tail;
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            nowNs += 1_000_000_000 / STEPS_PER_SECOND;
            pace.update(tail, tail, nowNs);
            reports = step % stepsPerReport == 0;
            tails.add(tail);
            replicas.forEach(this::work);
            for (int sent = 0; sent < perSecond / STEPS_PER_SECOND && pace.admits(tail); sent += ENTRY_WRITES) {
                tail += ENTRY_WRITES;
            }
        }
        return (tail - before) / seconds;
    }

    private void work(Replica replica) {
        boolean busy = replica.getsLog && (replica.applied < tail || delaySteps > 0);
        long arrived = Math.max(replica.applied, tails.get(Math.max(0, tails.size() - 1 - delaySteps)));
        replica.searchable =
                Math.min(replica.applied, replica.searchable + replica.indexesPerSecond / STEPS_PER_SECOND);
        replica.applied = Math.min(arrived, replica.applied + (busy ? replica.appliesPerSecond / STEPS_PER_SECOND : 0));
        replica.applied = Math.min(replica.applied, replica.searchable + replica.roomForText);
        boolean shortOfRoom = replica.applied - replica.searchable > replica.roomForText / 4 * 3;
        if (replica.answers && reports) {
            pace.hear(
                    replica.name,
                    new Progress(0, replica.applied, replica.searchable, busy, replica.hasText, shortOfRoom),
                    tail,
                    nowNs);
        }
    }

    @Test
    void aFeedThatTheReplicasCanFollowMeetsNoLimit() {
        assertThat(feed(SPEED, 60)).isEqualTo(SPEED);
        assertThat(pace.isLimited()).isFalse();
    }

    @Test
    void aFloodGetsTheReplicasSpeedAndLeavesThemUnderASecondBehind() {
        feed(3 * SPEED, 20);

        assertThat(feed(3 * SPEED, 600)).isBetween(SPEED * 95L / 100, SPEED * 101L / 100);
        assertThat(tail - first.applied).isLessThan(SPEED);
    }

    @Test
    void replicasWhoseReportsComeSeldomDoNotRunDry() {
        stepsPerReport = 5;
        feed(3 * SPEED, 20);

        assertThat(feed(3 * SPEED, 60)).isGreaterThan(SPEED * 85L / 100);
    }

    @Test
    void slowIndexingPacesAFeedThatIsAppliedAtOnce() {
        replicas.forEach(replica -> replica.appliesPerSecond = 10 * SPEED);
        feed(3 * SPEED, 30);

        assertThat(feed(3 * SPEED, 600)).isGreaterThan(SPEED * 95L / 100);
        assertThat(tail - first.searchable).isLessThan(3L * SPEED);
    }

    @Test
    void aFloodOfTextStopsBeforeTheBufferIsFullSoThatPricesPass() {
        for (Replica replica : replicas) {
            replica.appliesPerSecond = 10 * SPEED;
            replica.roomForText = SPEED * 4 / 5;
        }
        feed(2 * SPEED, 10);

        for (int second = 0; second < 30; second++) {
            assertThat(feed(2 * SPEED, 1)).isGreaterThan(SPEED * 85L / 100);
            assertThat(tail - first.searchable).isLessThan(first.roomForText);
            assertThat(pace.takeFromReserve(1)).isTrue();
        }
    }

    @Test
    void aLoadThatFollowsAFinishedFloodMeetsNoLimit() {
        feed(3 * SPEED, 20);
        feed(0, 1);

        assertThat(pace.isLimited()).isFalse();
    }

    @Test
    void theLimitEndsSoonAfterTheFlood() {
        feed(3 * SPEED, 60);
        feed(SPEED / 2, 7);

        assertThat(pace.isLimited()).isFalse();
    }

    @Test
    void theLimitEndsAfterAStallThoughTheCopiesStayBusyAndTakeAQuarterOfASecond() {
        delaySteps = 5;
        feed(SPEED / 2, 10);
        replicas.forEach(replica -> replica.appliesPerSecond = 0);
        feed(SPEED / 2, 2);
        assertThat(pace.isLimited()).isTrue();
        replicas.forEach(replica -> replica.appliesPerSecond = SPEED);
        feed(SPEED / 2, 3);

        assertThat(feed(SPEED / 2, 10)).isEqualTo(SPEED / 2);
        assertThat(pace.isLimited()).isFalse();
    }

    @Test
    @KnownBug(id = "hang-660", failsWith = "writes a second")
    void copiesThatAreStarvedOfCpuGetTheirUsualLoadAgainAfterAStall() {
        delaySteps = 20;
        feed(SPEED / 2, 10);
        replicas.forEach(replica -> replica.appliesPerSecond = 0);
        feed(SPEED / 2, 2);
        assertThat(pace.isLimited()).isTrue();
        replicas.forEach(replica -> replica.appliesPerSecond = SPEED);
        feed(SPEED / 2, 30);
        assertThat(feed(SPEED / 2, 120)).as("writes a second").isGreaterThan(SPEED / 2 * 85L / 100);
    }

    @Test
    void oneSlowCopySlowsNoFeedAndStopsNoneOnceItIsTheLast() {
        replicas.getLast().appliesPerSecond = SPEED / 2;
        assertThat(feed(SPEED, 600)).isEqualTo(SPEED);

        first.answers = false;
        feed(SPEED, 5);
        assertThat(feed(SPEED, 10)).isBetween(SPEED / 5L, SPEED / 3L);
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
        assertThat(pace.admits(tail)).isFalse();

        int taken = 0;
        while (taken < SPEED && pace.takeFromReserve(1)) {
            taken++;
        }
        assertThat(taken).isBetween(SPEED / 5, SPEED / 3);
    }

    @Test
    void aFeedThatIsThirtyTimesTooFastIsLimitedWithinAThirdOfASecond() {
        assertThat(feed(30 * SPEED, 1)).isLessThan(10L * SPEED);
    }

    @Test
    void onlyABacklogOfSecondsIsAReasonToAskEarly() {
        feed(SPEED, 10);

        assertThat(pace.isSurprisedBy(tail + SPEED)).isFalse();
        assertThat(pace.isSurprisedBy(tail + 15L * SPEED)).isTrue();
    }

    @Test
    void replicasThatHaltForASecondCauseNoLimit() {
        feed(SPEED / 2, 10);
        replicas.forEach(replica -> replica.appliesPerSecond = 0);
        feed(SPEED / 2, 1);
        replicas.forEach(replica -> replica.appliesPerSecond = SPEED);

        assertThat(feed(SPEED / 2, 2)).isEqualTo(SPEED / 2);
        assertThat(pace.isLimited()).isFalse();
    }

    @Test
    void slowSegmentsWithLittleTextSlowNoFeed() {
        replicas.forEach(replica -> replica.indexesPerSecond = SPEED / 2);
        replicas.forEach(replica -> replica.hasText = false);

        assertThat(feed(SPEED, 30)).isEqualTo(SPEED);
    }
}
