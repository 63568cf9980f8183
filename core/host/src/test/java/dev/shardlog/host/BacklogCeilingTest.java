package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.HeapPool;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

final class BacklogCeilingTest {
    private static final int CEILING = 256 << 20;
    private static final int ANSWER = 1 << 20;

    @Test
    void whatWaitsCountsInThePoolUntilItIsSent() {
        HeapPool pool = new HeapPool(CEILING);
        Backlog backlog = new Backlog(CEILING);
        backlog.countIn(pool);
        Backlog.Share peer = backlog.share();

        assertThat(peer.admit(5 * ANSWER)).isTrue();
        assertThat(pool.freeBytes()).isEqualTo(CEILING - 5 * ANSWER);
        peer.remove(5 * ANSWER);
        assertThat(pool.freeBytes()).isEqualTo(CEILING);
    }

    @Test
    void inAFullPoolStalledCallersGiveWayAndRequestsDoNot() {
        HeapPool pool = new HeapPool(CEILING);
        Backlog backlog = new Backlog(CEILING);
        backlog.countIn(pool);
        pool.share(0).hold(2L * CEILING);
        long[] held = new long[100];
        for (int caller = 0; caller < held.length; caller++) {
            int number = caller;
            Backlog.Share stalled = backlog.share(() -> held[number] = 0);
            while (stalled.admit(ANSWER)) {
                held[caller] += ANSWER;
            }
            assertThat(held[caller]).isLessThanOrEqualTo(4 * ANSWER);
            assertThat(Arrays.stream(held).sum()).isLessThanOrEqualTo(CEILING / 4);
        }

        Backlog.Share broker = backlog.share();
        assertThat(IntStream.range(0, Backlog.PEER_BYTES / ANSWER).filter(n -> broker.admit(ANSWER)))
                .hasSize(Backlog.PEER_BYTES / ANSWER);
    }

    @Test
    void hundredsOfStalledCallersStayBelowTheCeilingAndOneThatReadsIsServed() {
        Backlog backlog = new Backlog(CEILING);
        long[] held = new long[500];
        List<Backlog.Share> stalled = IntStream.range(0, held.length)
                .mapToObj(caller -> backlog.share(() -> held[caller] = 0))
                .toList();
        Backlog.Share reading = backlog.share(() -> {
            throw new AssertionError("a caller that reads was disconnected");
        });
        for (int round = 0; round < 10; round++) {
            for (int caller = 0; caller < held.length; caller++) {
                if (stalled.get(caller).admit(ANSWER)) {
                    held[caller] += ANSWER;
                }
                assertThat(reading.admit(ANSWER)).isTrue();
                reading.remove(ANSWER);
                assertThat(Arrays.stream(held).sum()).isLessThanOrEqualTo(CEILING);
            }
        }
    }
}
