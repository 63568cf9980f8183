package dev.shardlog.host;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.runtime.KeptFile;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class KeptFileTest {
    @ParameterizedTest
    @ValueSource(strings = {"deleted", "replaced", "emptied"})
    void itNoticesWhatHappensToItsName(String fault, @TempDir Path folder) throws IOException {
        Path path = Files.createFile(folder.resolve("notes"));
        KeptFile kept = new KeptFile(new FolderDisk(folder), "notes");
        assertThat(kept.isAsLeft()).isFalse();
        kept.reopen();
        kept.store(0, new byte[] {1, 2});
        kept.store(1, new byte[] {3, 4});
        assertThat(kept.isAsLeft()).isTrue();

        switch (fault) {
            case "deleted" -> Files.delete(path);
            case "replaced" ->
                Files.move(Files.copy(path, folder.resolve("copy")), path, StandardCopyOption.ATOMIC_MOVE);
            default -> Files.write(path, new byte[0]);
        }
        assertThat(kept.isAsLeft()).isFalse();
        kept.reopen();
        kept.store(0, new byte[] {5, 6, 7});
        assertThat(path).hasBinaryContent(new byte[] {5, 6, 7});
    }
}
