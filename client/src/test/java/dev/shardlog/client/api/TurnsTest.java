package dev.shardlog.client.api;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.Done;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class TurnsTest {
    private final Turns turns = new Turns();
    private final Deque<CompletableFuture<Done>> underWay = new ArrayDeque<>();

    private void call(int times) {
        for (int i = 0; i < times; i++) {
            CompletableFuture<Done> turn = new CompletableFuture<>();
            var _ = turn.thenRun(() -> underWay.add(turn));
            turns.await(turn);
        }
    }

    private void answer() {
        turns.answered();
        turns.end(underWay.removeFirst());
    }

    private void overload(int answers) {
        for (int i = 0; i < answers; i++) {
            call(3);
            answer();
        }
    }

    @Test
    void aBurstWaitsInTheClient() {
        call(10_000);
        while (!underWay.isEmpty()) {
            assertThat(underWay).hasSizeLessThanOrEqualTo(64);
            answer();
        }
    }

    @Test
    void anOverloadReachesTheNodeUpToABound() {
        overload(5000);
        assertThat(underWay).hasSize(1024);
    }

    @Test
    void aStallLongAfterAnOverloadOpensFewConnections() {
        overload(5000);
        while (!underWay.isEmpty()) {
            answer();
        }
        for (int i = 0; i < 1000; i++) {
            call(1);
            answer();
        }
        call(10_000);
        assertThat(underWay).hasSize(65);
    }

    @Test
    void theBoundHoldsWhenTheOverloadedNodeIsSlow() {
        overload(5000);
        turns.excuse(System.nanoTime() + 1);
        assertThat(underWay.size()).as("requests under way").isLessThanOrEqualTo(1024);
    }

    @Test
    void slowRequestsHoldUpNoOthersBelowThatBound() {
        call(10_000);
        for (int round = 1; round < 40; round++) {
            assertThat(underWay).hasSize(Math.min(64 * round, 1024));
            turns.excuse(System.nanoTime() + 1);
        }
        answer();
        assertThat(underWay).hasSize(1024);
    }
}
