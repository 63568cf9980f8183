package dev.shardlog.bench.nodes;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;

class BenchNodeTest {
    /** Says whether its parent has ended, while it has no descriptor left. */
    static final class OutOfDescriptors {
        private OutOfDescriptors() {}

        @SuppressWarnings("ModifiedButNotUsed") // The list keeps the files open.
        static void main() throws IOException {
            ProcessHandle parent = ProcessHandle.current().parent().orElseThrow();
            System.out.print(BenchNode.hasEnded(parent));
            List<InputStream> open = new ArrayList<>();
            try {
                while (true) {
                    open.add(Files.newInputStream(Path.of("/dev/null")));
                }
            } catch (IOException tooMany) {
                System.out.print(BenchNode.hasEnded(parent));
            }
        }
    }

    @Test
    void aWantOfDescriptorsIsNoDeathOfANode() throws IOException, InterruptedException {
        Process child = new ProcessBuilder(
                        "sh",
                        "-c",
                        "ulimit -n 512; exec \"$@\"",
                        "sh",
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-cp",
                        System.getProperty("java.class.path"),
                        OutOfDescriptors.class.getName())
                .redirectError(ProcessBuilder.Redirect.INHERIT)
                .start();
        assertThat(new String(child.getInputStream().readAllBytes(), UTF_8)).isEqualTo("falsefalse");
        assertThat(child.waitFor()).isZero();
        assertThat(BenchNode.hasEnded(child.toHandle())).isTrue();
    }
}
