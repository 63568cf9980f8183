package dev.shardlog.objectstore;

import static dev.shardlog.objectstore.History.ABSENT;
import static dev.shardlog.objectstore.History.NEVER;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.objectstore.History.Op;
import java.util.List;
import org.junit.jupiter.api.Test;

class HistoryTest {
    private static Op read(int value, long at) {
        return new Op(false, value, at, at + 1);
    }

    private static boolean linearizable(Op... ops) {
        return History.isLinearizable(List.of(ops));
    }

    @Test
    void aWriteOfUnknownOutcomeMayLandLateButOnlyOnce() {
        Op put = new Op(true, 7, 0, NEVER);
        assertThat(linearizable(put, read(ABSENT, 10), read(7, 20))).isTrue();
        assertThat(linearizable(put, read(7, 10), read(ABSENT, 20))).isFalse();
        assertThat(linearizable(put, read(7, 10), new Op(true, ABSENT, 20, 21), read(7, 30)))
                .isFalse();
    }

    @Test
    void anAcknowledgedWriteIsSeenByEveryLaterRead() {
        assertThat(linearizable(new Op(true, 7, 0, 15), read(ABSENT, 10))).isTrue();
        assertThat(linearizable(new Op(true, 7, 0, 5), read(ABSENT, 10))).isFalse();
    }
}
