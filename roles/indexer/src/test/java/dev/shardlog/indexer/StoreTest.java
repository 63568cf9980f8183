package dev.shardlog.indexer;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.RefreshBatch;
import dev.shardlog.index.store.TieHashes;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicBoolean;
import org.apache.lucene.index.SerialMergeScheduler;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.junit.jupiter.api.Test;

class StoreTest {
    /** A commit may be queued right behind the refresh that fails, and would pair new documents with old positions. */
    @Test
    void aBatchThatFailedHalfWayIsNeverCommitted() throws IOException {
        AtomicBoolean failing = new AtomicBoolean();
        Directory disk = new FilterDirectory(new ByteBuffersDirectory()) {
            @Override
            public IndexInput openInput(String name, IOContext context) throws IOException {
                if (name.endsWith(".tim") && failing.getAndSet(false)) {
                    throw new IOException("one read fails");
                }
                return super.openInput(name, context);
            }
        };
        IndexStore store = new IndexStore(
                new CheckedFolder(disk, new PageCache(0)),
                "test",
                new Rig(1, 1, 1).state.layout().partitions().getFirst(),
                new SerialMergeScheduler(),
                new TieHashes(),
                1 << 20,
                1 << 20);
        RefreshBatch.Change change = new RefreshBatch.Change(
                0, new Mapping("shop", 0, Map.of()), new Document("lamp", 1, 0, "{}".getBytes(UTF_8)), false);
        failing.set(true);
        assertThatThrownBy(
                        () -> store.write(new RefreshBatch(Map.of("shop/lamp", change), List.of(), new long[] {1}, 0)))
                .hasMessageContaining("one read fails");
        assertThatThrownBy(store::commit).isInstanceOf(IOException.class);
        store.close();
    }
}
