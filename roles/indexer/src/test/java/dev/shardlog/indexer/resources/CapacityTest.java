package dev.shardlog.indexer.resources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.Creations;
import dev.shardlog.documents.mapping.Declaration;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.NameChange;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.Stores;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.reads.RejectionFinder;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Wire;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CapacityTest {
    @Test
    void oneFeedCannotPassTheLimitOfIndexesAndAReplayRefusesTheSameWrites() {
        Rig rig = new Rig(1, 4, 2).startAll();
        rig.bucket.refuse(call -> true);
        rig.nodes.get("indexer-2").kill();
        long before = rig.state.version();
        List<Write> feed = IntStream.range(0, 1200)
                .mapToObj(n -> Write.upsert("t-" + n, "a", "{\"n\":1}"))
                .toList();
        rig.appendAll(feed);

        assertThat(rejected(rig)).isEqualTo(200);
        assertThat(Capacity.of(rig.state).indexes()).isEqualTo(Capacity.MAX_INDEXES);
        assertThat(rig.state.version() - before).as("commits").isLessThan(200);
        assertThatThrownBy(() -> rig.create("more", "{}")).hasMessageContaining("1000 indexes");

        String refused = rig.await(
                        rig.client.rejections().page("*", RejectionFinder.Cursor.FIRST, 1, Principal.CLUSTER))
                .at("/rejections/0/index")
                .asString();
        rig.await(rig.indexes.delete("t-0", false));
        rig.appendAll(List.of(Write.upsert(refused, "b", "{\"n\":2}")));
        assertThat(rig.document(refused, "b")).isNotNull();
        rig.restart("indexer-2", new MemoryFolders());
        rig.awaitReady();
        for (int shard = 0; shard < 4; shard++) {
            assertThat(rig.await(rig.client.digest(shard)).get("agree").booleanValue())
                    .isTrue();
        }
        assertThat(rig.document(refused, "a")).isNull();
    }

    @Test
    void aMappingTooLargeForOneCommandLeavesTheMetadataInSeveral() {
        Rig rig = new Rig(1, 1, 1).startAll();
        String members =
                IntStream.range(0, 4000).mapToObj(n -> "\"a" + n + "\":{}").collect(Collectors.joining(","));
        rig.appendAll(List.of(Write.upsert("wide", "a", "{\"" + "語".repeat(500) + "\":{" + members + "}}")));
        rig.await(rig.indexes.delete("wide", false));
        rig.world.runFor(Limits.KEY_LIFETIME.minusSeconds(5));

        for (int left = 4001; left > 0; ) {
            int before = left;
            rig.world.runUntil(
                    Duration.ofSeconds(30),
                    "a sweep",
                    () -> rig.state.values("fields/").size() < before);
            left = rig.state.values("fields/").size();
            assertThat(1500L * (before - left)).isLessThan(MetadataProtocol.MAX_PATCH_BYTES);
        }
        assertThat(rig.state.values("retired/")).isEmpty();
        assertThat(rig.state.values("indexes/")).isEmpty();
    }

    @ParameterizedTest
    @ValueSource(strings = {"new", "others"})
    void aDeclarationLeavesTheLastFieldToAnAcknowledgedWrite(String index) {
        Rig rig = withAnUnappliedField(Capacity.MAX_FIELDS - 1);

        String field = "{\"properties\":{\"f\":{\"type\":\"long\"}}}";
        var declared = index.equals("new")
                ? rig.indexes.create(index, ("{\"mappings\":" + field + "}").getBytes(StandardCharsets.UTF_8))
                : rig.indexes.extend(index, field.getBytes(StandardCharsets.UTF_8));
        rig.world.runFor(Duration.ofSeconds(2));
        rig.nodes.get("indexer-1").resume();

        assertThatThrownBy(() -> rig.await(declared)).hasMessageContaining("400000");
        assertThat(rig.document("shop", "a")).isNotNull();
    }

    @Test
    void soDoesOneThatItselfMakesFieldsScarce() {
        Rig rig = withAnUnappliedField(Capacity.MAX_FIELDS / 2);

        var declared = rig.indexes.extend(
                "others", "{\"properties\":{\"f\":{\"type\":\"long\"}}}".getBytes(StandardCharsets.UTF_8));
        rig.world.runFor(Duration.ofSeconds(4));
        assertThat(declared).isNotDone();
        rig.nodes.get("indexer-1").resume();
        assertThat(rig.await(declared).get("acknowledged").asBoolean()).isTrue();
    }

    private static Rig withAnUnappliedField(int taken) {
        Rig rig = new Rig(1, 1, 1).startAll();
        rig.create("shop", "{}");
        rig.create("others", "{}");
        // This header stands for the fields of forty indexes, which take minutes to simulate.
        ByteBuffer header =
                ByteBuffer.wrap(rig.state.values().get("indexes/others").bytes().clone());
        header.putLong(Long.BYTES, taken);
        rig.commit(new Command.Put(
                Map.of(), Map.of("indexes/others", header.array(), Creations.COMPLETE, Wire.encode(true)), List.of()));
        rig.nodes.get("indexer-1").pause();
        rig.append(Write.upsert("shop", "a", "{\"n\":1}"));
        return rig;
    }

    private static int rejected(Rig rig) {
        return rig.await(rig.client.rejections().page("*", RejectionFinder.Cursor.FIRST, 0, Principal.CLUSTER))
                .get("total")
                .intValue();
    }

    @Test
    void theFieldsOfDeletedIndexesLeaveLucene() throws IOException {
        Rig rig = new Rig(1, 1, 1).startAll();
        String wide = IntStream.range(0, 50)
                .mapToObj(n -> "\"f" + n + "\":" + (n % 2 == 0 ? "1" : "\"word\""))
                .collect(Collectors.joining(",", "{", "}"));
        for (int night = 0; night < 60; night++) {
            rig.appendAll(List.of(Write.upsert("nightly", "a", wide)));
            for (int i = 0; i < 10; i++) {
                rig.appendAll(List.of(Write.upsert("kept", night + "-" + i, "{\"t\":\"oak\",\"n\":1}")));
            }
            rig.refresh("kept");
            rig.await(rig.indexes.delete("nightly", false));
        }
        rig.awaitCleanup();

        assertThat(rig.conditions.get("indexer-1").figures().get("segment_fields"))
                .isLessThan(20 * 75);
        assertThat(rig.count("kept", "{\"bool\":{\"filter\":[{\"match\":{\"t\":\"oak\"}},{\"term\":{\"n\":1}}]}}"))
                .isEqualTo(600);
    }

    @Test
    void aFullShardRefusesNewDocumentsUntilSomeAreDeletedWheneverItRefreshes() throws Exception {
        Rig rig = new Rig(1, 1, 1);
        Mappings mappings = new Mappings();
        List.of("a", "b").forEach(index -> rig.commit(mappings.extend(rig.state, index, new Declaration(Map.of()))));
        NameChange deletion = new NameChange(rig.state);
        deletion.delete("a");
        rig.commit(deletion.command(new ProducerId(1, 1)));
        Partition partition = rig.state.layout().partitions().getFirst();
        List<Write> writes = List.of(
                Write.upsert("a", "1", "{}"),
                Write.upsert("a", "2", "{}"),
                Write.upsert("b", "refused", "{}"),
                Write.upsert("a", "2", "{}"),
                Write.delete("a", "1"),
                Write.upsert("b", "1", "{}"),
                Write.upsert("b", "refused", "{}"),
                Write.of(Op.DROP, "a", "0", "{\"generation\":0}".getBytes(StandardCharsets.UTF_8)),
                Write.upsert("b", "2", "{}"),
                Write.upsert("b", "refused", "{}"));
        for (int restartAt = 0; restartAt < writes.size(); restartAt++) {
            ByteBuffersDirectory disk = new ByteBuffersDirectory();
            IndexStore store = Stores.open(rig, disk, 2);
            Applier applier = new Applier(partition, store, mappings);
            for (int position = 0; position < writes.size(); position++) {
                if (position == restartAt / 2) {
                    Stores.refresh(store, applier, rig);
                }
                if (position == restartAt) {
                    applier.capture().call();
                    store.close();
                    store = Stores.open(rig, disk, 2);
                    applier = new Applier(partition, store, mappings);
                }
                List<LogRecord> next = List.of(new LogRecord(position, 0, writes.get(position)));
                Applier.Work work = new Applier.Work(0, new LogSource.Slice(position + 1, () -> next), Long.MAX_VALUE);
                assertThat(applier.apply(rig.state, List.of(work), false).failed())
                        .as("position %d after a restart at %d", position, restartAt)
                        .isEqualTo(writes.get(position).id().equals("refused") ? 1 : 0);
            }
            store.close();
        }
    }
}
