package dev.shardlog.cli.operate;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.client.api.Status.NodeView;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Timings;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class WaitCommandTest {
    @ParameterizedTest
    @CsvSource({"1, 3", "5, 15"})
    void greenMustOutlastTheTimeToNoticeAStoppedNode(int scale, int seconds) {
        Map<String, Long> figures = Map.of(
                Condition.DOWN_AFTER_MILLIS, new Timings(scale).patientSilence().toMillis());
        NodeView member = new NodeView("metadata-1", "metadata", "", "up", "", 0, "", 0, "", figures);
        assertThat(WaitCommand.steadyFor(List.of(member))).isEqualTo(Duration.ofSeconds(seconds));
    }
}
