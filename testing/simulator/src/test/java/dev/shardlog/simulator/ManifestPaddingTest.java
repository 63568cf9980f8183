package dev.shardlog.simulator;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.indexer.snapshot.SnapshotManifest;
import dev.shardlog.indexer.snapshot.Twin;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.testkit.SimBucket;
import dev.shardlog.testkit.World;
import java.util.Arrays;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class ManifestPaddingTest {
    @ParameterizedTest
    @ValueSource(longs = {0, 200, 65_535, 65_536, 0xffff_ffffL})
    void aFilesChecksumDoesNotChangeTheTrace(long checksum) {
        assertThat(traceWith(checksum)).isEqualTo(traceWith(1 << 30));
    }

    private static long traceWith(long checksum) {
        World world = new World(1);
        SimBucket store = new SimBucket(world);
        store.setSpeed(SimBucket.Speed.S3);
        store.setPadding(ManifestPadding::of);
        Bucket bucket = store.view(world.start("indexer"));
        String key = SnapshotManifest.keyOf("upload");
        IndexFiles.Identity file = new IndexFiles.Identity("file", 100, checksum);
        byte[] manifest =
                new SnapshotManifest(List.of(new SnapshotManifest.Entry(file, "upload", 1000, 0)), key).encode();
        world.await(bucket.put(key, manifest));
        world.await(bucket.put(Twin.keyOf(key), Arrays.copyOf(manifest, manifest.length + Bytes.CRC_BYTES)));
        assertThat(world.await(bucket.get(key))).contains(manifest);
        assertThat(world.await(bucket.get(Twin.keyOf(key)))).isPresent();
        return world.trace();
    }
}
