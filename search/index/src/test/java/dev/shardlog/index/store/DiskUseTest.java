package dev.shardlog.index.store;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.documents.mapping.Field;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.values.FieldType;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.PageCache;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.Collectors;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** A store in a backlog: every round is full of new text, and installs only the two documents for each write that it must. */
@Tag("slow")
class DiskUseTest {
    private static final int DOCUMENTS = 30_000;
    private static final int ROUND = 256;
    private static final Mapping MAPPING = new Mapping("shop", 1, Map.of("title", Field.of(FieldType.TEXT)));

    private final Directory disk = new ByteBuffersDirectory();
    private final Random random = new Random(1);
    private IndexStore store;
    private long position;

    /** A leader may merge anything, and a follower nothing that can wait. */
    @ParameterizedTest
    @ValueSource(longs = {Long.MAX_VALUE, 0})
    void theDiskStaysNearTwiceTheLiveDocuments(long mergeBytes) throws Exception {
        store = IndexStore.open(
                new CheckedFolder(disk, new PageCache(1 << 20)),
                new StoreOptions("test", List.of(0), scope -> MAPPING, 1, 1 << 20, 1 << 20, 1 << 20, DOCUMENTS));
        while (position < DOCUMENTS) {
            round(mergeBytes);
        }
        while (store.installSome()) {
            store.publish(new long[] {position});
        }
        store.publish(new long[] {position});
        long live = store.tally().bytes();
        store.unpin(store.capture().call());

        long most = 0;
        while (position < 4 * DOCUMENTS) {
            round(mergeBytes);
            most = Math.max(most, bytesOnDisk());
            if (store.wouldCheckpointFreeMuch()) {
                store.unpin(store.capture().call());
            }
        }

        assertThat((double) most / live).isBetween(1.4, 2.5);
    }

    private void round(long mergeBytes) throws IOException {
        for (int write = 0; write < ROUND; write++, position++) {
            String id = "id-" + (position < DOCUMENTS ? position : random.nextInt(DOCUMENTS));
            String title = random.longs(6).mapToObj(Long::toHexString).collect(Collectors.joining(" "));
            byte[] source = ("{\"title\":\"" + title + "\"}").getBytes(UTF_8);
            store.documents().put(0, MAPPING, id, new Document(id, 1, position, source));
        }
        store.installSome();
        store.publish(new long[] {position});
        SegmentJob refresh = store.jobs().freeze(0);
        if (refresh != null) {
            store.install(refresh.build().get());
        }
        for (SegmentJob merge = store.jobs().nextMerge(mergeBytes);
                merge != null;
                merge = store.jobs().nextMerge(mergeBytes)) {
            store.install(merge.build().get());
        }
    }

    private long bytesOnDisk() throws IOException {
        store.deleteUnusedFiles();
        long bytes = 0;
        for (String name : disk.listAll()) {
            bytes += disk.fileLength(name);
        }
        return bytes;
    }
}
