package dev.shardlog.writer.pacing;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.Entry;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** One partition and two model copies, in steps of 4 ms. Rates are in entries a second. */
class SurgeQueueTest {
    private static final int STEP_MS = 4;
    private static final int STEPS_PER_SECOND = 1000 / STEP_MS;
    private static final int SPEED = 1000;
    private static final int ENTRY_LOAD = 40_000;
    private static final Entry ENTRY = entryOf(1);

    private final class Copy {
        final String name;
        final ArrayDeque<Long> unappliedSinceMs = new ArrayDeque<>();
        int speed = SPEED;
        int latencyMs = 8;
        boolean answers = true;
        double credit;
        long worstDelayMs;

        Copy(String name) {
            this.name = name;
        }

        long delayMs() {
            return unappliedSinceMs.isEmpty() ? 0 : nowMs - unappliedSinceMs.getFirst();
        }

        void work() {
            credit = credit % 1 + (double) speed / STEPS_PER_SECOND;
            for (; credit >= 1 && delayMs() >= latencyMs; credit--) {
                unappliedSinceMs.removeFirst();
            }
            worstDelayMs = Math.max(worstDelayMs, delayMs());
        }
    }

    private final SurgeQueue queue = new SurgeQueue(0);
    private final Copy first = new Copy("first");
    private final Copy second = new Copy("second");
    private final List<Copy> copies = List.of(first, second);
    private long nowMs;
    private long logged;
    private long heldBack;
    private long longestWaitMs;

    private static Entry entryOf(int producer) {
        Entry entry = Entry.of(0, List.of(Write.of(Op.UPSERT, "shop", "id", "{}".getBytes(UTF_8))));
        entry.number(new ProducerId(1, producer), 1, 1);
        return entry;
    }

    /** Returns the rate that was logged. What is turned away is not sent again. */
    private long send(int rate, int seconds) {
        long before = logged;
        double due = 0;
        for (int step = 0; step < seconds * STEPS_PER_SECOND; step++) {
            nowMs += STEP_MS;
            copies.forEach(Copy::work);
            if (nowMs % (queue.limit.isLimiting() ? 20 : 300) == 0) {
                queue.limit.update(1, nowNs());
                copies.stream()
                        .filter(copy -> copy.answers)
                        .forEach(copy -> queue.hear(copy.name, copy.delayMs() * 1_000_000, nowNs()));
            }
            queue.release(nowNs());
            for (due += (double) rate / STEPS_PER_SECOND; due >= 1; due--) {
                offer();
            }
        }
        return (logged - before) / seconds;
    }

    private void offer() {
        if (queue.isEmpty() && queue.limit.hasRoom(nowNs())) {
            log();
            return;
        }
        long sentMs = nowMs;
        heldBack++;
        queue.add(
                ENTRY,
                (entry, hasRoom) -> {
                    longestWaitMs = Math.max(longestWaitMs, nowMs - sentMs);
                    if (hasRoom) {
                        log();
                    }
                },
                nowNs());
    }

    private void log() {
        logged++;
        queue.limit.take(ENTRY_LOAD, true, nowNs());
        copies.forEach(copy -> copy.unappliedSinceMs.addLast(nowMs));
    }

    private long nowNs() {
        return nowMs * 1_000_000;
    }

    @Test
    void aFloodGetsTheCopiesSpeedAndNeverPutsThemATenthOfASecondBehind() {
        send(5, 20);
        assertThat(send(3 * SPEED, 600)).isGreaterThan(SPEED * 95L / 100);
        assertThat(first.worstDelayMs).isLessThan(100);
        assertThat(longestWaitMs).isLessThanOrEqualTo(400);
    }

    @ParameterizedTest
    @ValueSource(ints = {SPEED / 10, SPEED / 3})
    void aFloodOnTopOfASteadyLoadSettlesToAShortDelay(int usual) {
        send(usual, 20);
        send(3 * SPEED, 15);
        first.worstDelayMs = 0;
        assertThat(send(3 * SPEED, 60)).isGreaterThan(SPEED * 95L / 100);
        assertThat(first.worstDelayMs).isLessThan(100);
    }

    @Test
    void theLimitEndsSoonAfterTheFloodAndMeetsTheNextOneToo() {
        send(5, 20);
        send(3 * SPEED, 30);
        send(5, 3);
        assertThat(queue.limit.isLimiting()).isFalse();
        send(3 * SPEED, 10);
        assertThat(first.worstDelayMs).isLessThan(100);
    }

    @Test
    void aLoadOfAnIdlePartitionWaitsForNothing() {
        send(0, 20);
        send(3 * SPEED, 60);
        assertThat(heldBack).isZero();
    }

    @Test
    void aLoadThatGrowsTenfoldInTenSecondsWaitsForNothingThoughTheCopiesAreSlow() {
        copies.forEach(copy -> copy.latencyMs = 300);
        send(SPEED / 10, 20);
        for (int tenths = 1; tenths <= 10; tenths++) {
            send(SPEED * tenths / 10, 1);
        }
        assertThat(heldBack).isZero();
    }

    @Test
    void aBusyPartitionTakesItsBurstsAtOnce() {
        send(SPEED / 2, 20);
        send(3 * SPEED, 2);
        assertThat(heldBack).isZero();
    }

    @Test
    void whatAStallKeptBackFollowsAtOnce() {
        send(SPEED / 8, 20);
        send(SPEED / 100, 8);
        send(SPEED, 1);
        assertThat(heldBack).isZero();
    }

    @Test
    void whatAStallKeptBackOfAHeavyLoadFollowsAtOnce() {
        send(SPEED / 2, 20);
        send(SPEED / 20, 4);
        send(5 * SPEED / 2, 1);
        assertThat(heldBack).isZero();
    }

    @ParameterizedTest
    @ValueSource(ints = {SPEED / 10, SPEED / 2})
    void theUsualLoadIsFreeAgainAfterASurgeThoughTheCopiesHaveBecomeSlow(int usual) {
        send(usual, 20);
        copies.forEach(copy -> copy.latencyMs = 250);
        send(3 * SPEED, 2);
        assertThat(queue.limit.isLimiting()).isTrue();
        send(usual, 4);
        assertThat(queue.limit.isLimiting()).isFalse();
    }

    @Test
    void aDelayThatTheFloodDoesNotCauseCostsItLittle() {
        send(5, 20);
        send(3 * SPEED, 10);
        copies.forEach(copy -> copy.latencyMs = 150);
        send(3 * SPEED, 10);
        assertThat(send(3 * SPEED, 120)).isGreaterThan(SPEED * 70L / 100);
    }

    @Test
    void theSlowerCopyStaysFreshToo() {
        second.speed = SPEED * 8 / 10;
        send(5, 20);
        send(3 * SPEED, 60);
        assertThat(second.worstDelayMs).isLessThan(100);
    }

    @Test
    void aCopyThatIsFarBehindSlowsNoFeed() {
        send(5, 20);
        second.speed = 0;
        send(3 * SPEED, 5);
        assertThat(send(3 * SPEED, 30)).isGreaterThan(SPEED * 95L / 100);
        assertThat(first.worstDelayMs).isLessThan(100);
    }

    @Test
    void withNoCopyThereIsNoLimit() {
        send(5, 20);
        send(3 * SPEED, 10);
        copies.forEach(copy -> copy.answers = false);
        send(3 * SPEED, 2);
        assertThat(send(3 * SPEED, 30)).isEqualTo(3L * SPEED);
    }

    @Test
    void oneProducersEntriesAreTurnedAwayAndTheOthersKeepTheirOrder() {
        List<String> left = new ArrayList<>();
        for (int producer : List.of(1, 2, 3, 2)) {
            queue.add(entryOf(producer), (entry, hasRoom) -> left.add(producer + " " + hasRoom), 0);
        }
        queue.turnAway(entryOf(2).producer());
        queue.release(0);
        assertThat(left).containsExactly("2 false", "2 false", "1 true", "3 true");
    }
}
