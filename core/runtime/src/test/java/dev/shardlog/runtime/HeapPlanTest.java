package dev.shardlog.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class HeapPlanTest {
    private static List<HeapPlan.Pooled> plansOf(long mebibytes) {
        HeapPlan common = new HeapPlan(mebibytes << 20);
        return List.of(new HeapPlan.Writer(common), new HeapPlan.Indexer(common, common.heapBytes()));
    }

    private static long sum(Map<String, Long> uses) {
        return uses.values().stream().mapToLong(Long::longValue).sum();
    }

    /** A collector may keep an eighth of the least heap to itself. */
    @Test
    void everyRolesPlanAddsUpInEveryHeap() {
        for (long mebibytes = 224; mebibytes <= 65_536; mebibytes += 1 + mebibytes / 2048) {
            for (HeapPlan.Pooled plan : plansOf(mebibytes)) {
                plan.requireFit();
                assertThat(Math.max(sum(plan.besideMostData()), sum(plan.besideMostRequests())))
                        .isLessThanOrEqualTo(mebibytes << 20);
                assertThat(plan.besideMostData().get("mappings"))
                        .isGreaterThanOrEqualTo(HeapPlan.bytesOfMetadata(plan.mostValues()));
            }
        }
    }

    @Test
    void aPlanThatDoesNotAddUpIsRefusedWithItsUses() {
        for (HeapPlan.Pooled plan : plansOf(8)) {
            assertThatThrownBy(plan::requireFit).hasMessageContainingAll("cannot hold", "requests=", "-Xmx");
        }
    }

    @Test
    void aLargerHeapNeverHoldsFewerMappings() {
        for (long mebibytes = 224; mebibytes < 4096; mebibytes++) {
            for (int role = 0; role < 2; role++) {
                assertThat(plansOf(mebibytes + 1).get(role).mostValues())
                        .isGreaterThanOrEqualTo(plansOf(mebibytes).get(role).mostValues());
            }
        }
    }
}
