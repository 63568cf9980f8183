package dev.shardlog.bench.nodes;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ThreadTimeTest {
    @ParameterizedTest
    @CsvSource({
        "apply-3@indexer, apply",
        "indexer-1-2-1, loop",
        "GC Thread#12, collectors",
        "G1 Refine#0, collectors",
        "C2 CompilerThre, compilers",
        "a) b, a_b"
    })
    void threadsOfOneJobShareAKindAndCountUserAndSystemTime(String name, String kind) {
        String stat = "71 (" + name + ") S 1 71 71 0 -1 4194368 90 0 0 0 30 12 0 0 20 0 44 0";

        assertThat(ThreadTime.parse(stat, "indexer", "indexer-1"))
                .isEqualTo(new ThreadTime("indexer." + kind, "71", 420_000));
    }
}
