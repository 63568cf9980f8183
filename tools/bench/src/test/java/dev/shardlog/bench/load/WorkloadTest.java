package dev.shardlog.bench.load;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.scenario.ScenarioFile;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.WriteRules;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class WorkloadTest {
    private static final int DRAWS = 100_000;

    private final Scenario scenario = ScenarioFile.read(
            Path.of("../../scenarios/smoke.json"),
            List.of(
                    "keys.hot=[{\"from_s\": 5, \"to_s\": 9, \"shards\": [2], \"keys_per_shard\": 1, \"share\": 0.3}]",
                    "keys.quiet={\"shards\": \"8-15\", \"writes_per_s_each\": 2.5}"));
    private final Workload workload = new Workload(scenario, new MadeUpCatalog(1), "products", 16);

    @Test
    void writesAreValidAndHaveTheirSizesAndMix() {
        List<Workload.Drawn> drawn = draw(4);
        drawn.forEach(each -> {
            WriteRules.check(List.of(each.write()));
            assertThat(each.shard()).isEqualTo(each.write().shard(16));
        });
        List<Integer> upserts = drawn.stream()
                .filter(each -> each.write().op() == Op.UPSERT)
                .map(each -> each.write().doc().length)
                .sorted()
                .toList();
        assertThat(upserts.size()).isBetween(29_000, 31_000);
        assertThat(upserts.get(upserts.size() / 2)).isBetween(585, 615);
        assertThat(upserts.getFirst()).isEqualTo(200);
    }

    @Test
    void hotKeysAndQuietShardsGetTheirShares() {
        assertThat(draw(4).stream().filter(each -> each.shard() >= 8).count()).isBetween(850L, 1150L);
        assertThat(draw(6).stream().filter(each -> each.shard() == 2).count()).isBetween(36_000L, 42_000L);
        assertThat(draw(9).stream().filter(each -> each.shard() == 2).count()).isBetween(10_000L, 16_000L);
    }

    private List<Workload.Drawn> draw(double timeS) {
        RandomGenerator random = new SplittableRandom(1);
        Weighted mix = Workload.mix(scenario.producers().getFirst());
        return Stream.generate(() -> workload.draw(Workload.op(mix, random), workload.aim(timeS, random), random))
                .limit(DRAWS)
                .toList();
    }
}
