package dev.shardlog.node;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.FileOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class LogLimitTest {
    @Test
    void anOpenLogKeepsOnlyItsLatestLines(@TempDir Path dir) throws IOException {
        LogLimit limit = new LogLimit(dir.resolve("node.log"), 10);
        try (OutputStream output = new FileOutputStream(limit.file().toFile(), true)) {
            for (int line = 0; line < 7; line++) {
                output.write(("line " + line + "\n").getBytes(UTF_8));
                limit.enforce();
            }
        }
        assertThat(dir.resolve("node.log.1")).hasContent("line 4\nline 5\n");
        assertThat(limit.file()).hasContent("line 6\n");
    }
}
