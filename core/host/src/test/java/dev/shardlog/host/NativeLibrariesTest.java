package dev.shardlog.host;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.github.luben.zstd.Zstd;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** A library is loaded once in a process, so each test has its own. A missing folder stands for one that is mounted noexec. */
class NativeLibrariesTest {
    @TempDir
    Path folder;

    static final class Child {
        private Child() {}

        public static void main(String[] words) {
            var _ = NativeLibraries.chooseFolder(List.of(Path.of(words[0])));
            var _ = new Zone("a");
            System.out.println("packed " + (Zstd.compress(new byte[100]).length < 100));
        }
    }

    private String outputWith(Path other) throws IOException {
        Process child = new ProcessBuilder(
                        Path.of(System.getProperty("java.home"), "bin", "java").toString(),
                        "-Djava.io.tmpdir=" + folder.resolve("missing"),
                        "-cp",
                        System.getProperty("java.class.path"),
                        Child.class.getName(),
                        other.toString())
                .redirectErrorStream(true)
                .start();
        return new String(child.getInputStream().readAllBytes(), UTF_8);
    }

    @Test
    void anotherFolderStandsInForATemporaryOneThatRunsNoCode() throws IOException {
        assertThat(outputWith(folder)).contains("packed true");
        assertThat(folder).isEmptyDirectory();
    }

    @Test
    void withNoSuchFolderTheRefusalNamesTheTemporaryOne() throws IOException {
        assertThat(outputWith(folder.resolve("gone"))).contains("temporary folder", "noexec", "java.io.tmpdir");
    }
}
