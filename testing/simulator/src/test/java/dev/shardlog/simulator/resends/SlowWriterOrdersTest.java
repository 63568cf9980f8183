package dev.shardlog.simulator.resends;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.ReleaseNames;
import dev.shardlog.simulator.jobs.JobScene;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SlowWriterOrdersTest {
    @ParameterizedTest
    @ValueSource(classes = {HoldNames.class, ReleaseNames.class})
    void aDeletionCountsTheAnswersThatComeAfterTheirRound(Class<?> slow) {
        JobScene scene = new JobScene(1, Duration.ofHours(1));
        scene.ask("PUT /orders/_doc/1", "{}");
        scene.world
                .wires()
                .setExtraDelay(
                        message -> Duration.ofMillis(message.answer() && slow.isInstance(message.request()) ? 700 : 0));

        assertThat(scene.tryTo("DELETE /orders", "").status()).isEqualTo(200);
    }
}
