package dev.shardlog.indexer.snapshot;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ConsumerCommand;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.junit.jupiter.api.Test;

/** A snapshot and a mapping that format 1 wrote must stay readable, and must take further writes. */
public class StoredFormatTest {
    record Fixture(Map<String, byte[]> objects, Map<String, byte[]> values) {}

    private static final List<Write> WRITES = List.of(
            Write.upsert("shop", "kettle", "{\"title\":\"Steel kettle\",\"stock\":8,\"made\":\"2026-12-01\"}"),
            Write.upsert("shop", "lamp", "{\"title\":\"Oak lamp\",\"price\":24.50,\"size\":{\"w\":3},\"sale\":true}"),
            Write.upsert("shop", "gone", "{}"),
            Write.add("shop", "kettle", "{\"stock\":-1}"),
            Write.delete("shop", "gone"));

    @Test
    void aStoredSnapshotStillOpens() throws IOException {
        assertHoldsTheWrites(withFixture().startAll());
    }

    @Test
    void aLocalFolderStillOpensWithoutTheStore() throws IOException {
        Rig rig = withFixture();
        MemoryFolders disk = filesOfSnapshot(rig);
        rig.bucket.objects().clear();
        rig.restart("indexer-1", disk);
        rig.awaitReady();
        assertHoldsTheWrites(rig);
    }

    public static MemoryFolders filesOfSnapshot(Rig rig) throws IOException {
        Map<String, byte[]> objects = rig.bucket.objects();
        String manifest = Snapshot.of(rig.state, rig.state.layout().partitions().getFirst())
                .manifest();
        MemoryFolders disk = new MemoryFolders();
        for (SnapshotManifest.Entry entry :
                SnapshotManifest.decode(objects.get(manifest)).files()) {
            try (IndexOutput out = disk.open(0).createOutput(entry.file().name(), IOContext.DEFAULT)) {
                for (int at = 0; at < entry.file().length(); at++) {
                    out.writeByte(objects.get(entry.packAt(at))[(int) (entry.offset() + at) % entry.packBytes()]);
                }
            }
        }
        return disk;
    }

    public static Rig withFixture() throws IOException {
        Fixture fixture;
        try (InputStream in = StoredFormatTest.class.getResourceAsStream("/snapshot-format-1.cbor")) {
            fixture = Wire.decode(in.readAllBytes(), Fixture.class);
        }
        Rig rig = new Rig(1, 1, 1);
        WRITES.forEach(rig::append);
        rig.bucket.objects().putAll(fixture.objects());
        rig.commit(new Command.Put(Map.of(), fixture.values(), List.of()));
        rig.commit(new ConsumerCommand.Pass("indexer-1", 0, Map.of(0, (long) WRITES.size())));
        return rig;
    }

    private static void assertHoldsTheWrites(Rig rig) {
        assertThat(rig.await(rig.client.digest(0)).at("/replicas/0/digest").asString())
                .isEqualTo("6cb4ec0170d2bbadefb5bf8344cfb526660636762371b8b2df59d0555a739603");
        for (String query : List.of(
                "{\"match\":{\"title\":\"KETTLE\"}}",
                "{\"term\":{\"title.keyword\":\"Oak lamp\"}}",
                "{\"term\":{\"price\":24.5}}",
                "{\"term\":{\"made\":\"2026-12-01\"}}",
                "{\"term\":{\"sale\":true}}",
                "{\"range\":{\"stock\":{\"lt\":8}}}")) {
            assertThat(rig.count("shop", query)).as(query).isOne();
        }
        rig.append(Write.add("shop", "kettle", "{\"stock\":-1}"));
        rig.assertAgreesWithModel("shop");
    }

    /** Writes the fixture of the present format to the file named. */
    public static void main(String[] args) throws IOException {
        Rig rig = new Rig(1, 1, 1).startAll();
        WRITES.forEach(rig::append);
        rig.awaitCleanup();
        Map<String, byte[]> values = new TreeMap<>();
        rig.state.values().forEach((key, stored) -> values.put(key, stored.bytes()));
        Files.write(Path.of(args[0]), Wire.encode(new Fixture(rig.bucket.objects(), values)));
        System.out.println(
                rig.await(rig.client.digest(0)).at("/replicas/0/digest").asString());
    }
}
