package dev.shardlog.client.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class ReadShareTest {
    private static final long MILLI = 1_000_000;

    private final ReadShare share = new ReadShare(0);

    @Test
    void aQuickNodeTakesAboutSixHundredOfAFloodEachSecond() {
        int taken = 0;
        for (long nowNs = 0; nowNs < 1000 * MILLI; nowNs += MILLI / 10) {
            if (share.fullness(nowNs) == 0) {
                share.begin(nowNs);
                share.end();
                taken++;
            }
        }
        assertThat(taken).isBetween(600, 610);
    }

    @Test
    void aNodeThatDoesNotAnswerIsFullUntilItDoes() {
        for (int read = 0; read < 16; read++) {
            assertThat(share.fullness(10 * MILLI * read)).isZero();
            share.begin(10 * MILLI * read);
        }
        assertThat(share.fullness(1000 * MILLI)).isPositive();
        share.end();
        assertThat(share.fullness(1000 * MILLI)).isZero();
    }
}
