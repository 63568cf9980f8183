package dev.shardlog.node.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A warm-up that fails costs a node only speed, so nothing else would notice. */
class WarmUpTest {
    @TempDir
    Path dir;

    @Test
    void aWritersGatewayAnswersEveryRequest() {
        try (WarmUp warmUp = new WarmUp(null)) {
            assertThat(warmUp.loadCode()).isTrue();
        }
    }

    @Test
    void anIndexerAnswersEveryRequestAfterOneThatWasKilledAndLeavesNoFile() throws IOException {
        Path folder = dir.resolve("warm-up");
        Path leftOver = Files.createDirectories(folder.resolve("earlier"));
        try (WarmUp warmUp = new WarmUp(folder)) {
            assertThat(warmUp.loadCode()).isTrue();
            assertThat(leftOver).doesNotExist();
            assertThat(folder).isNotEmptyDirectory();
        }
        assertThat(dir).isEmptyDirectory();
    }
}
