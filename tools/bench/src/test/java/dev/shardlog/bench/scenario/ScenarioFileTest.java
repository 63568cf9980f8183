package dev.shardlog.bench.scenario;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.bench.Site;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ScenarioFileTest {
    private static final Path SCENARIOS = Path.of("../../scenarios");
    private static final Path SMOKE = SCENARIOS.resolve("smoke.json");

    @Test
    void theBundledScenariosAreValid() throws IOException {
        try (Stream<Path> files = Files.list(SCENARIOS)) {
            assertThat(files.filter(file -> file.toString().endsWith(".json")))
                    .isNotEmpty()
                    .allSatisfy(file -> assertThat(Site.optionsOf(ScenarioFile.read(file, List.of()))
                                    .shards())
                            .isPositive());
        }
    }

    @Test
    void overridesReachAnyField() {
        Scenario scenario = ScenarioFile.read(
                SMOKE, List.of("rate=8000", "cluster.retention=1h", "producers.1.batch=7", "timeline.0.shards=0-3"));
        assertThat(scenario.rate().at(0)).isEqualTo(2000);
        assertThat(scenario.rate().at(1.5)).isEqualTo(5000);
        assertThat(scenario.rate().at(99)).isEqualTo(8000);
        assertThat(scenario.cluster()).containsEntry("retention", "1h");
        assertThat(scenario.producers().get(1).batch()).isEqualTo(7);
        assertThat(((Event.Switch) scenario.timeline().getFirst()).shards().within(16))
                .containsExactly(0, 1, 2, 3);
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            colour=red | colour: unknown field
            keys.zipff=1 | keys.zipff: unknown field
            timeline.0.for_s=1 | timeline[0].for_s: unknown field
            timeline.0.action=explode | action must be
            timeline.1.id=there | more than one event 'there'
            producers.0.share=0.1 | shares must add up to 1
            producers.0.mix={"merge": 1} | unknown op 'merge'
            duration_s=0 | duration_s must be
            keys=null | keys is required
            rate=[[5, 1], [4, 1]] | must not fall
            checks.0.metric=speed | checks[0].metric
            checks.0.metric=yearly_dollars | there is no metric 'yearly_dollars'
            catalog.kind=books | catalog: kind must be retail
            queries.mix={"facets": 1} | need the retail catalog
            checks.0.event=never | no timeline event 'never'
            timeline.0={"id": "x", "action": "pause", "role": "cook", "pick": "all"} | is not all or one of
            timeline.0={"id": "x", "action": "pause", "role": "writer", "pick": {"oldest": 1}} | is not "all"
            timeline.0={"id": "x", "action": "kill", "role": "all", "disk": "back"} | no save_disk event 'back'
            timeline.7.at_s=1 | names no element
            """)
    void aWrongFileIsRefusedWithItsCause(String override, String cause) {
        assertThatThrownBy(() -> ScenarioFile.read(SMOKE, List.of(override)))
                .isInstanceOf(Failure.class)
                .hasMessageContaining(cause);
    }

    @Test
    void aScaleMultipliesBothRates() {
        Scenario scaled = ScenarioFile.read(SMOKE, List.of("rate=[[0, 100], [9, 800]]", "queries.rate=[[0, 40]]"))
                .scaled(0.25);

        assertThat(List.of(
                        scaled.rate().at(0),
                        scaled.rate().at(9),
                        scaled.queries().rate().at(0)))
                .containsExactly(25.0, 200.0, 10.0);
    }

    @Test
    void arrivalsFollowTheCurve() {
        Curve curve = new Curve(new double[][] {{0, 0}, {10, 20_000}});
        RandomGenerator random = new SplittableRandom(1);
        int[] halves = new int[2];
        for (double timeS = curve.next(0, 10, 0.5, random); timeS < 10; timeS = curve.next(timeS, 10, 0.5, random)) {
            halves[(int) (timeS / 5)]++;
        }
        assertThat(halves[0]).isBetween(12_000, 13_000);
        assertThat(halves[1]).isBetween(36_500, 38_500);
    }
}
