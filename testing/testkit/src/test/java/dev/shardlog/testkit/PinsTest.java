package dev.shardlog.testkit;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.runtime.Levels;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class PinsTest {
    @TempDir
    Path dir;

    private Pins at(int level, boolean pinning) {
        return new Pins(dir, Levels.of("", level), pinning);
    }

    @Test
    void aPinnedLevelHoldsForItsReleaseAndTheNextAndIsNotPinnedAgain() {
        at(4, false).assertBytes("note", level -> new byte[] {9});
        at(4, true).assertBytes("note", level -> new byte[] {1});

        for (Pins later : new Pins[] {at(4, false), at(4, true), at(5, false), at(5, true)}) {
            assertThatThrownBy(() -> later.assertBytes("note", level -> new byte[] {2}))
                    .hasMessageContaining("level-4/note.hex");
        }
        at(5, false).assertBytes("note", level -> new byte[] {(byte) (level == 4 ? 1 : 2)});
        at(6, false).assertBytes("note", level -> new byte[] {2});
    }
}
