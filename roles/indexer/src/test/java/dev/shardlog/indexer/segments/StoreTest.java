package dev.shardlog.indexer.segments;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.documents.writes.Document;
import dev.shardlog.documents.writes.DocumentWalker;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.Stores;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Failure;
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
        rig.commit(mappings.extend(rig.state, "shop", new Declaration(Map.of())));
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

    /** Only a page that cannot be decoded is read again. This write has changed its row by the time that its column fails. */
    @Test
    void aWriteThatFailsInTheStoreIsNotAppliedAgain() throws IOException {
        Rig rig = new Rig(1, 1, 1);
        Mappings mappings = new Mappings();
        rig.commit(mappings.extend(
                rig.state,
                "shop",
                new Declaration(DocumentWalker.check(new Mapping("shop", 0, Map.of()), bytes("{\"a.n\":1}"), 0))));
        IndexStore store = Stores.open(rig, new ByteBuffersDirectory(), 10);
        Applier applier = new Applier(rig.state.layout().partitions().getFirst(), store, mappings);
        Document misfit = new Document("lamp", 1, 0, bytes("{\"a.n\":\"no number\"}"));
        store.documents().put(0, mappings.find(rig.state, "shop"), "lamp", misfit);
        Stores.refresh(store, applier, rig);
        byte[] conditions = new Conditions(Conditions.Check.NONE, 0, 0, 0).encode();
        Write set = new Write(Op.SET, "shop", "lamp", bytes("{\"a\":{\"n\":2}}"), conditions);
        List<Applier.Work> works = List.of(new Applier.Work(
                0, new LogSource.Slice(1, () -> List.of(new LogRecord(0, 0, set))), Long.MAX_VALUE));

        assertThatThrownBy(() -> applier.apply(rig.state, works, false)).isInstanceOf(Failure.class);
        assertThatThrownBy(applier::capture).isInstanceOf(IOException.class);
        store.close();
    }

    private static byte[] bytes(String json) {
        return json.getBytes(UTF_8);
    }
}
