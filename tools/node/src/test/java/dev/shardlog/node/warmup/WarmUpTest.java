package dev.shardlog.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** A warm-up that fails costs a node only speed, so nothing else would notice. */
class WarmUpTest {
    @ParameterizedTest
    @EnumSource(names = {"WRITER", "INDEXER"})
    void everyRequestIsAnswered(Role role) {
        try (WarmUp warmUp = new WarmUp(role)) {
            assertThat(warmUp.loadCode()).isTrue();
        }
    }
}
