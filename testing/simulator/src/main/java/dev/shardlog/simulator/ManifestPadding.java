package dev.shardlog.simulator;

import dev.shardlog.indexer.snapshot.SnapshotManifest;
import dev.shardlog.indexer.snapshot.Twin;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.util.Arrays;

/**
 * Lucene gives each segment a random id, so the files' checksums differ between two runs of one seed. A manifest takes fewer bytes for the
 * rare small checksum, and a request to the bucket takes time by its size. So those bytes are counted too.
 */
final class ManifestPadding {
    private static final String ENDING = SnapshotManifest.keyOf("");
    private static final int USUAL_BYTES = Wire.encode(0xffff_ffffL).length;

    private ManifestPadding() {}

    static int of(String key, byte[] contents) {
        if (key.endsWith(Twin.keyOf(ENDING)) && contents.length > Bytes.CRC_BYTES) {
            return savedIn(Arrays.copyOf(contents, contents.length - Bytes.CRC_BYTES));
        }
        return key.endsWith(ENDING) ? savedIn(contents) : 0;
    }

    private static int savedIn(byte[] manifest) {
        try {
            return SnapshotManifest.decode(manifest).files().stream()
                    .mapToInt(entry -> USUAL_BYTES - Wire.encode(entry.file().checksum()).length)
                    .sum();
        } catch (Failure damaged) {
            return 0;
        }
    }
}
