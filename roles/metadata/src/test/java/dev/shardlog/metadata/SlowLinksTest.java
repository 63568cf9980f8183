package dev.shardlog.metadata;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.client.MetadataClient;
import java.time.Duration;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

final class SlowLinksTest {
    @ParameterizedTest
    @CsvSource({"3, 150", "3, 300", "5, 150", "5, 300"})
    void membersWhoseAnswersOutlastACandidacyStillElectAndCommit(int size, int oneWayMillis) {
        Rig rig = Rig.running(1, size);
        MetadataClient client = rig.client();
        rig.world
                .wires()
                .setExtraDelay(message ->
                        message.from().startsWith("m") && message.to().startsWith("m")
                                ? Duration.ofMillis(oneWayMillis)
                                : Duration.ZERO);
        rig.all().forEach(rig::restart);
        rig.settle();

        rig.write(client, 0, 20);
        assertThat(rig.written()).isEqualTo(20);
    }
}
