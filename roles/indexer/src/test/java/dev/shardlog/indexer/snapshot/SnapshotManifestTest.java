package dev.shardlog.indexer.snapshot;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.List;
import org.junit.jupiter.api.Test;

class SnapshotManifestTest {
    @Test
    void everyFlippedBitCountsAsDamage() {
        byte[] sound = new SnapshotManifest(List.of()).encode();
        for (int bit = 0; bit < 8 * sound.length; bit++) {
            byte[] damaged = sound.clone();
            damaged[bit / 8] ^= (byte) (1 << (bit % 8));
            assertThatThrownBy(() -> SnapshotManifest.decode(damaged)).hasMessageContaining("is damaged");
        }
    }
}
