package dev.shardlog.client.api;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ReadShareTest {
    private static final long MILLI = 1_000_000;

    private final ReadShare share = new ReadShare(0);

    @Test
    void aQuickNodeTakesAboutEightThousandOfAFloodEachSecond() {
        int taken = 0;
        for (long nowNs = 0; nowNs < 1000 * MILLI; nowNs += MILLI / 10) {
            if (share.fullness(nowNs) == 0) {
                share.begin(nowNs);
                share.end();
                taken++;
            }
        }
        assertThat(taken).isBetween(8000, 8040);
    }

    @Test
    void clientsThatFavourOneNodeTogetherSendWhatItCanTake() {
        List<ReadShare> clients =
                Stream.generate(() -> new ReadShare(0)).limit(4).toList();
        Deque<Long> lastTenthOfASecond = new ArrayDeque<>();
        int[] takenBySecond = new int[10];
        for (long nowNs = 0; nowNs < 10_000 * MILLI; nowNs += MILLI / 10) {
            while (!lastTenthOfASecond.isEmpty() && lastTenthOfASecond.getFirst() < nowNs - 100 * MILLI) {
                lastTenthOfASecond.removeFirst();
            }
            for (ReadShare client : clients) {
                if (client.fullness(nowNs) == 0) {
                    client.begin(nowNs);
                    client.end();
                    lastTenthOfASecond.add(nowNs);
                    client.hear(lastTenthOfASecond.size() > 250 ? HttpApi.BUSY : "", nowNs);
                    takenBySecond[(int) (nowNs / (1000 * MILLI))]++;
                }
            }
        }
        assertThat(takenBySecond[0]).as("while they slow down from 32,000").isBetween(2500, 9000);
        assertThat(Arrays.stream(takenBySecond).skip(1))
                .allSatisfy(taken -> assertThat(taken).isBetween(2050, 2500));
    }

    @Test
    void readsThatComeByChanceStayOnANodeThatIsNotBusy() {
        RandomGenerator random = new SplittableRandom(1);
        for (long nowNs = 0; nowNs < 10_000 * MILLI; nowNs += (long) (random.nextExponential() * MILLI / 4)) {
            assertThat(share.fullness(nowNs)).isZero();
            share.begin(nowNs);
            share.end();
            share.hear("", nowNs);
        }
    }

    @Test
    void aNodeThatDoesNotAnswerIsFullUntilItDoes() {
        for (int read = 0; read < 56; read++) {
            assertThat(share.fullness(10 * MILLI * read)).isZero();
            share.begin(10 * MILLI * read);
        }
        assertThat(share.fullness(1000 * MILLI)).isPositive();
        share.end();
        assertThat(share.fullness(1000 * MILLI)).isZero();
    }
}
