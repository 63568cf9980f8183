package dev.shardlog.bench;

import static org.assertj.core.api.Assertions.assertThatCode;

import dev.shardlog.bench.scenario.Scenario;
import org.junit.jupiter.api.Test;

/** A training that fails costs only speed, so nothing else would notice. */
final class TrainingTest {
    @Test
    void itsScenarioFitsItsCluster() {
        Scenario scenario = Training.scenario();

        assertThatCode(() -> ScenarioCheck.check(scenario, Site.optionsOf(scenario)))
                .doesNotThrowAnyException();
    }
}
