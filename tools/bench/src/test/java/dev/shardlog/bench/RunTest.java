package dev.shardlog.bench;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.bench.load.Catalog;
import dev.shardlog.bench.load.MadeUpCatalog;
import dev.shardlog.bench.scenario.Scenario;
import dev.shardlog.bench.scenario.ScenarioFile;
import dev.shardlog.bench.verdict.Promise;
import dev.shardlog.bench.verdict.Verdict;
import dev.shardlog.client.api.ApiJson;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Real processes, with faults. Only the promises that do not depend on this machine's speed are asserted. */
@Tag("slow")
class RunTest {
    private static final String TIMELINE = """
            timeline=[
              {"id": "saved", "at_s": 0, "action": "save_disk", "role": "broker", "pick": {"shard": 0}},
              {"id": "frozen", "at_s": 1, "action": "pause", "role": "writer", "pick": {"shard": 0}, "for_s": 2},
              {"id": "slow", "at_s": 1, "action": "hold_seal", "for_s": 1, "delay_s": 0.5},
              {"id": "there", "at_s": 1.2, "action": "switch", "to": "objects"},
              {"id": "cut", "at_s": 3, "action": "partition", "role": "object-log", "pick": "all", "cut_from": ["object-store"], "for_s": 0.5},
              {"id": "old", "at_s": 4, "action": "kill", "role": "broker", "pick": {"same_as": "saved"}, "disk": "saved", "lose_unsynced": true},
              {"id": "back", "at_s": 5, "action": "switch", "to": "brokers"}]""";

    /** A run repeats a failed creation of its index, but no fault has begun by then. */
    private static void requireFirstCreation(String said) {
        assertThat(said).doesNotStartWith(Run.CREATION_FAILED);
    }

    @Test
    void aSwitchThereAndBackUnderFaultsKeepsEveryPromise(@TempDir Path dir) throws Exception {
        Scenario scenario = ScenarioFile.read(
                Path.of("../../scenarios/smoke.json"),
                List.of(
                        "cluster={\"shards\": 4, \"metadata\": 1, \"writers\": 2, \"indexers\": 1}",
                        "duration_s=6",
                        "rate=200",
                        "keys.count=200",
                        "queries.rate=[[0, 10]]",
                        "checks=[]",
                        "consumers.0.lag.0.to_s=5",
                        TIMELINE));
        Report report;
        try (Site site = Site.start(scenario, dir, null, false)) {
            report = Run.execute(
                    scenario, new MadeUpCatalog(1), site, new Run.Options(false, false), RunTest::requireFirstCreation);
        }
        assertThat(report.promises())
                .filteredOn(outcome -> outcome.promise() != Promise.GENERATOR_KEEPS_TIME)
                .allSatisfy(outcome -> assertThat(outcome.examples()).isEmpty());
        assertThat(report.promises())
                .filteredOn(outcome -> outcome.tested() > 0)
                .extracting(Verdict.Outcome::promise)
                .contains(Promise.ACKNOWLEDGED_WRITES_ARE_SAVED, Promise.CONSUMERS_AGREE, Promise.INDEX_EQUALS_REPLAY);
        assertThat(report.metric("faults")).isEqualTo(5);
        assertThat(ApiJson.MAPPER.readTree(report.json()).path("metrics").has("join_worst_shard_p99_ms"))
                .isTrue();
    }

    @ParameterizedTest
    @ValueSource(strings = {"", ", \"variants\": {\"median\": 4, \"sigma\": 0.8, \"max\": 100}"})
    void theRetailCatalogsSearchesAreJudgedFromEveryZone(String variants, @TempDir Path dir) throws Exception {
        Scenario scenario = ScenarioFile.read(
                Path.of("../../scenarios/smoke.json"),
                List.of(
                        "cluster={\"shards\": 4, \"metadata\": 1, \"object_stores\": 1, \"zones\": 2}",
                        "catalog={\"kind\": \"retail\", \"same_text_fraction\": 0.5" + variants + "}",
                        "duration_s=3",
                        "rate=200",
                        "keys.count=2000",
                        "queries.rate=[[0, 20]]",
                        "queries.mix={\"get\": 0.2, \"filter\": 0.2, \"text\": 0.1, \"sorted\": 0.2, \"facets\": 0.1, \"shop\": 0.2}",
                        "checks=[]",
                        "consumers=[]",
                        "timeline=[]"));
        Report report;
        try (Site site = Site.start(scenario, dir, null, false)) {
            assertThat(site.urlsByZone(scenario, Calls.insist(site.api()::status)))
                    .hasSize(2)
                    .allSatisfy(zone -> assertThat(zone.urls()).hasSize(2));
            report = Run.execute(
                    scenario, Catalog.of(scenario), site, new Run.Options(false, false), RunTest::requireFirstCreation);
        }
        assertThat(report.promises())
                .filteredOn(outcome -> outcome.promise() != Promise.GENERATOR_KEEPS_TIME)
                .flatExtracting(Verdict.Outcome::examples)
                .isEmpty();
        assertThat(report.promises()).contains(new Verdict.Outcome(Promise.SEARCHES_EQUAL_REPLAY, 60, 0, List.of()));
        assertThat(report.metric("change_visible_p99_ms")).isPositive().isFinite();
        assertThat(report.metric("query_goodput_per_s")).isBetween(0.0, 30.0);
    }

    @Test
    void partsShareARunAndMergeIntoOneReport(@TempDir Path dir) throws Exception {
        Scenario scenario = ScenarioFile.read(
                Path.of("../../scenarios/smoke.json"),
                List.of(
                        "cluster={\"shards\": 4, \"metadata\": 1, \"writers\": 1, \"object_stores\": 1, \"indexers\": 1}",
                        "duration_s=2",
                        "rate=200",
                        "keys.count=200",
                        "queries.rate=[[0, 10]]",
                        "checks=[]",
                        "consumers=[]",
                        "timeline=[{\"id\": \"there\", \"at_s\": 1, \"action\": \"switch\", \"to\": \"objects\"}]"));
        List<Findings> parts = new CopyOnWriteArrayList<>();
        try (Site site = Site.start(scenario, dir, null, false);
                RunThreads workers = new RunThreads()) {
            workers.forEach(2, 2, nth -> () -> {
                Path file = dir.resolve(nth + ".part");
                Run.executePart(
                                scenario,
                                new Part("test", nth + 1, 2),
                                new MadeUpCatalog(1),
                                site,
                                RunTest::requireFirstCreation)
                        .write(file);
                parts.add(Findings.read(file));
            });
        }
        Report report = Findings.merge(parts);
        assertThat(report.promises())
                .filteredOn(outcome -> outcome.promise() != Promise.GENERATOR_KEEPS_TIME)
                .allSatisfy(outcome -> assertThat(outcome.examples()).isEmpty());
        assertThat(report.promises())
                .filteredOn(outcome -> outcome.promise() == Promise.REPLICAS_AGREE)
                .extracting(Verdict.Outcome::tested)
                .containsExactly(4L);
        assertThat(parts)
                .allSatisfy(part ->
                        assertThat(part.report().metric("writes")).isStrictlyBetween(0.0, report.metric("writes")));
        assertThat(report.metric("ack_max_ms"))
                .isEqualTo(parts.stream()
                        .mapToDouble(part -> part.report().metric("ack_max_ms"))
                        .max()
                        .orElseThrow());
        assertThat(report.series().get("cpu_cores.writer")).hasSize(2).allMatch(Double::isFinite);
        assertThat(report.secondsTable().lines()).anyMatch(line -> line.matches(" +1 +\\d+ .*"));
        assertThatThrownBy(() -> Findings.merge(parts.subList(0, 1))).hasMessageContaining("not all the parts");
    }
}
