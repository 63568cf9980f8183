package dev.shardlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Map;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** Positions across {@code recover}, and what it refuses. */
@Tag("slow")
class RecoverTest extends RecoverFixture {
    @ParameterizedTest
    @CsvSource({"60, 20", "20, 60"})
    void writesOnBrokersFromTheLostTimeKeepTheirPositionsBeforeNewOnes(int lost, int anew) throws Exception {
        create(SMALL + " --indexers 0");
        Map<Long, String> acked = write("kept", 5);
        copyMetadata();
        takeOver();
        acked.putAll(write("lost", lost));
        goOn();
        acked.putAll(write("anew", anew));
        takeOver();
        assertThat(log(0)).isEqualTo(acked).hasSize(5 + lost + anew);
    }

    @Test
    void aRunningClusterIsRefusedAndARepeatedRecoveryLosesNothing() throws Exception {
        create("--shards 1 --indexers 0");
        Map<Long, String> acked = write("before", 10);
        assertThat(terminal.fails("recover")).contains("is still running");
        acked.putAll(write("refused", 10));
        terminal.succeeds("down");
        shell("rm -r metadata-*/data broker-2/data");
        terminal.succeeds("recover");
        shell("rm -r metadata-[23]/data");
        assertThat(terminal.succeeds("recover"))
                .contains("timeline 2", "No loss is known, but the log has not been read");
        terminal.succeeds("up");
        acked.putAll(write("after", 10));
        assertThat(log(0)).isEqualTo(acked).hasSize(30);
        assertThat(terminal.succeeds("history")).contains("recovered version");
    }

    @Test
    void aFolderWithoutAClusterIsRefused() {
        assertThat(terminal.fails("recover")).contains("neither a local cluster nor the folders of metadata members");
    }
}
