package dev.shardlog.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A drill that fails costs a node only speed, so nothing else would notice. */
class SwitchDrillTest {
    @ParameterizedTest
    @EnumSource(names = {"WRITER", "OBJECT_LOG"})
    void shardsMoveThereAndBackWhileTheyAreWrittenAndRead(Role role) {
        assertThat(new SwitchDrill(() -> false).play(role, 2, 1000)).isPositive();
    }

    @Test
    void aNodeWhoseShardsAreOnObjectsPlaysNothing() {
        assertThat(new SwitchDrill(() -> true).play(Role.WRITER, 2, 1000)).isZero();
    }
}
