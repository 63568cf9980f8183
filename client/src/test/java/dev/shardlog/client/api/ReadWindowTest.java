package dev.shardlog.client.api;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ReadWindowTest {
    private static final long MS = 1_000_000;

    private final ReadWindow window = new ReadWindow(0);
    private long nowNs;
    private int atCluster;
    private int served;
    private int refusedThere;
    private int refusedHere;

    /** The cluster holds 500 reads, and answers ten in a millisecond. */
    private void offer(int perMs, int millis) {
        served = 0;
        refusedThere = 0;
        refusedHere = 0;
        for (int ms = 0; ms < millis; ms++) {
            nowNs += MS;
            for (int answers = 0; answers < 10 && atCluster > 0; answers++) {
                window.end(false, nowNs);
                atCluster--;
                served++;
            }
            int refusals = 0;
            for (int call = 0; call < perMs; call++) {
                if (!window.admit(nowNs)) {
                    refusedHere++;
                } else if (atCluster < 500) {
                    atCluster++;
                } else {
                    refusals++;
                }
            }
            refusedThere += refusals;
            for (; refusals > 0; refusals--) {
                window.end(true, nowNs);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {13, 30, 300})
    void theExcessIsRefusedInTheClientAndTheClusterStaysFull(int perMs) {
        offer(perMs, 2000);
        offer(perMs, 10_000);
        assertThat(served).isEqualTo(100_000);
        assertThat(refusedThere).isLessThan(served / 9);
        assertThat(window.isFull(nowNs)).isTrue();
    }

    @Test
    void aLoadThatFitsIsServedAsSoonAsTheOverloadEnds() {
        offer(30, 2000);
        offer(9, 1000);
        assertThat(refusedHere + refusedThere).isZero();
        assertThat(window.isFull(nowNs)).isFalse();
    }

    @Test
    void aLaterBurstIsAdmittedWhole() {
        offer(30, 2000);
        offer(1, 10_200);
        offer(10_000, 1);
        assertThat(refusedHere).isZero();
    }

    @Test
    void burstsThatItRefusesDoNotProlongTheLimit() {
        assertThat(window.admit(nowNs)).isTrue();
        window.end(true, nowNs);
        for (int burst = 0; burst < 4; burst++) {
            offer(0, 3000);
            offer(300, 1);
        }
        assertThat(refusedHere)
                .as("refused 12 s after the cluster's last refusal")
                .isZero();
    }

    @Test
    void theLimitLastsWhileItRefusesReads() {
        offer(30, 2000);
        while (window.admit(nowNs)) {
            atCluster++;
        }
        for (int second = 0; second < 30; second++) {
            nowNs += 1000 * MS;
            assertThat(window.admit(nowNs)).isFalse();
        }
    }

    @Test
    void aFewRefusalsStopAFloodThatHasPiledUp() {
        for (int call = 0; call < 10_000; call++) {
            assertThat(window.admit(nowNs)).isTrue();
        }
        for (int refusal = 0; refusal < 10; refusal++) {
            window.end(true, nowNs);
        }
        assertThat(window.admit(nowNs)).isFalse();
    }

    @Test
    void aStrayRefusalCausesNoOthers() {
        offer(9, 100);
        assertThat(window.admit(nowNs)).isTrue();
        window.end(true, nowNs);
        offer(18, 1);
        assertThat(refusedHere).isZero();
    }

    @Test
    void aFewReadsAlwaysReachTheCluster() {
        for (int call = 0; call < 1000; call++) {
            assertThat(window.admit(nowNs)).isTrue();
            window.end(true, nowNs);
        }
        offer(100, 1);
        assertThat(atCluster).isEqualTo(16);
    }
}
