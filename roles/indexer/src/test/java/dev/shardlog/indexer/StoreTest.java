package dev.shardlog.indexer;

import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

class StoreTest {
    /** A checkpoint may be queued right behind the round that fails, and would pair new documents with old positions. */
    @Test
    void aRoundThatFailedHalfWayIsNeverCommitted() throws IOException {
        Rig rig = new Rig(1, 1, 1);
        Mappings mappings = new Mappings();
        rig.commit(mappings.extend(rig.state, "shop", Map.of()));
        IndexStore store = Stores.open(rig, new ByteBuffersDirectory(), 10);
        Applier applier = new Applier(rig.state.layout().partitions().getFirst(), store, mappings);
        Write lamp = Write.upsert("shop", "lamp", "{}");
        List<Applier.Work> works = List.of(
                new Applier.Work(0, new LogSource.Slice(1, () -> List.of(new LogRecord(0, 0, lamp))), Long.MAX_VALUE),
                new Applier.Work(
                        0,
                        new LogSource.Slice(2, () -> {
                            throw new IllegalStateException("one read fails");
                        }),
                        Long.MAX_VALUE));

        assertThatThrownBy(() -> applier.apply(rig.state, works, false)).hasMessageContaining("one read fails");
        assertThatThrownBy(applier::capture).isInstanceOf(IOException.class);
        assertThatThrownBy(() -> applier.get(rig.state, 0, "shop", "lamp")).isInstanceOf(IOException.class);
        store.close();
    }
}
