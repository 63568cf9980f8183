package dev.shardlog.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Role;
import java.lang.management.ManagementFactory;
import java.lang.management.MemoryMXBean;
import org.junit.jupiter.api.Test;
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

    /** An indexer opens its files at the same time. */
    @Test
    void aWarmUpHoldsLittleOfTheHeap() {
        everyRequestIsAnswered(Role.INDEXER);
        long before = liveBytes();
        try (WarmUp warmUp = new WarmUp(Role.INDEXER)) {
            assertThat(warmUp.loadCode()).isTrue();
            assertThat(liveBytes() - before).isLessThan(40 << 20);
        }
    }

    private static long liveBytes() {
        MemoryMXBean memory = ManagementFactory.getMemoryMXBean();
        memory.gc();
        return memory.getHeapMemoryUsage().getUsed();
    }
}
