package dev.shardlog.indexer.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Command;
import dev.shardlog.indexer.FakeMetadata;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.query.reads.RejectionFinder;
import dev.shardlog.runtime.Principal;
import dev.shardlog.runtime.Wire;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.Wires;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

class DeletingTest {
    private static final int SHARDS = 4;

    private final Rig rig = new Rig(1, SHARDS, 2).startAll();

    private void fill(String index, int documents, String doc) {
        rig.appendAll(IntStream.range(0, documents)
                .mapToObj(i -> Write.upsert(index, "id-" + i, doc))
                .toList());
    }

    private void delete(String index) {
        rig.await(rig.indexes.delete(index, false));
    }

    private void aliases(String actions) {
        rig.await(rig.indexes.changeAliases(
                ("{'actions':[" + actions + "]}").replace('\'', '"').getBytes(UTF_8)));
    }

    private void assertReplicasHold(long documents) {
        long held = 0;
        for (int shard = 0; shard < SHARDS; shard++) {
            JsonNode digest = rig.await(rig.client.digest(shard));
            assertThat(digest.get("agree").booleanValue()).as("%s", digest).isTrue();
            held += digest.at("/replicas/0/documents").longValue();
        }
        assertThat(held).isEqualTo(documents);
    }

    @Test
    void aReplicaThatSleptThroughThreeGenerationsEndsUpWithTheLast() {
        fill("shop", 30, "{\"v\":1}");
        rig.refresh("shop");
        rig.nodes.get("indexer-2").kill();
        delete("shop");
        assertThatThrownBy(() -> rig.get("shop", "id-0")).hasMessage("no such index [shop]");
        fill("shop", 20, "{\"v\":\"text\"}");
        delete("shop");
        rig.create("shop", "{\"v\":{\"type\":\"boolean\"}}");
        fill("shop", 10, "{\"v\":true}");

        rig.restart("indexer-2", new MemoryFolders());
        rig.awaitReady();
        assertReplicasHold(10);
        rig.world.runFor(Limits.KEY_LIFETIME.plusSeconds(10));
        assertThat(rig.state.values("fields/")).hasSize(1);
        assertThat(rig.state.values("retired/")).isEmpty();
        assertThat(rig.document("shop", "id-3").version()).isOne();
        assertThat(rig.document("shop", "id-15")).isNull();
    }

    @Test
    void aLeapOfTheDateRemovesNoRetiredMappingEarly() {
        fill("shop", 30, "{\"v\":1}");
        rig.refresh("shop");
        delete("shop");
        rig.gateway.skewClock(Duration.ofDays(3));
        rig.world.runFor(Limits.KEY_LIFETIME.minusSeconds(30));
        assertThat(rig.state.values("retired/")).hasSize(1);
    }

    @Test
    void aMappingThatAWrongClockRetiredIsKeptForAKeysLifetimeAndNoLonger() {
        fill("shop", 30, "{\"v\":1}");
        rig.refresh("shop");
        delete("shop");
        String retired = rig.state.values("retired/").keySet().iterator().next();
        rig.commit(new Command.Put(Map.of(), Map.of(retired, Wire.encode(Long.MAX_VALUE / 2)), List.of()));
        rig.world.runFor(Limits.KEY_LIFETIME.minusSeconds(30));
        assertThat(rig.state.values("retired/")).containsOnlyKeys(retired);
        rig.world.runFor(Duration.ofSeconds(40));
        assertThat(rig.state.values("retired/")).isEmpty();
    }

    @Test
    void aShardsGenerationOutlivesTheDropInTheLog() {
        fill("shop", 30, "{\"v\":1}");
        delete("shop");
        rig.awaitCleanup();
        rig.restart("indexer-1", new MemoryFolders());
        rig.restart("indexer-2", new MemoryFolders());
        fill("shop", 12, "{\"v\":\"text\"}");
        rig.awaitReady();

        rig.refresh("shop");
        assertThat(rig.count("shop", "{\"match\":{\"v\":\"text\"}}")).isEqualTo(12);
        assertReplicasHold(12);
    }

    @Test
    void aDeletionThatAShardHeldUpIsFinishedLater() {
        fill("shop", 30, "{\"v\":1}");
        rig.refresh("shop");
        rig.unwritable.add(2);
        assertThatThrownBy(() -> delete("shop")).hasMessageContaining("the change is stored");
        assertThatThrownBy(() -> rig.create("shop", "{}")).hasMessageContaining("being deleted");

        rig.unwritable.clear();
        rig.world.runUntil(
                Duration.ofSeconds(20),
                "the deletion",
                () -> rig.state.values("clearing/").isEmpty());
        assertThat(rig.log.getFirst().stream().filter(record -> record.write().op() == Op.DROP))
                .hasSizeGreaterThan(1);
        fill("shop", 5, "{\"v\":true}");
        assertReplicasHold(5);
    }

    @Test
    void aWriteToAnAliasFailsEvenOnAReplicaThatReadsItAfterTheAliasHasGone() {
        rig.create("shop-1", "{}");
        aliases("{'add':{'index':'shop-1','alias':'shop'}}");
        rig.nodes.get("indexer-2").kill();
        fill("shop", 20, "{\"v\":1}");
        rig.refresh("shop-1");
        aliases("{'remove':{'index':'shop-1','alias':'shop'}}");
        fill("shop", 3, "{\"v\":2}");

        rig.restart("indexer-2", new MemoryFolders());
        rig.awaitReady();
        assertReplicasHold(3);
    }

    @Test
    void aSearchThatASwapOvertookFindsTheNewIndexAndNotTheEmptiedOne() {
        JsonReply reply = overtakenBySwap(
                IndexerMessages.SearchPartitions.class,
                () -> rig.client.searching().count("shop", SearchParameters.NONE, "{}".getBytes(UTF_8)));
        assertThat(Rig.JSON.readTree(reply.json()).get("count").intValue()).isEqualTo(8);
    }

    @Test
    void aGetThatASwapOvertookFindsTheNewIndexAndNotTheEmptiedOne() {
        DocumentClient.Got got = overtakenBySwap(
                IndexerMessages.GetDocument.class, () -> rig.client.documents().get("shop", "id-0"));
        assertThat(got.index()).isEqualTo("shop-2");
        assertThat(got.document()).isNotNull();
    }

    @Test
    void aGetThatASwapOvertookDoesNotReadALaterIndexOfTheOldName() {
        DocumentClient.Got got = overtakenBySwap(
                IndexerMessages.GetDocument.class,
                () -> rig.client.documents().get("shop", "id-0"),
                () -> rig.create("shop-1", "{}"));
        assertThat(got.index()).isEqualTo("shop-2");
        assertThat(got.document()).isNotNull();
    }

    @Test
    void aGetOnANodeThatHasMissedASwapDropsWhatItBeganByTheOldName() {
        rig.append(Write.upsert("shop-1", "a", "{\"v\":1}"));
        rig.append(Write.upsert("shop-2", "a", "{\"v\":2}"));
        rig.refresh("shop-2");
        aliases("{'add':{'index':'shop-1','alias':'shop'}}");
        SimNode node = rig.world.start("late");
        SearchClient late = new SearchClient(node, node.network(), new FakeMetadata(rig, node), rig.tailsFor(node));
        rig.world.runFor(Duration.ofSeconds(1));
        rig.cutFromMetadata.add("late");
        aliases("{'add':{'index':'shop-2','alias':'shop'}},{'remove':{'index':'shop-1','alias':'shop'}}");

        CompletableFuture<DocumentClient.Got> got = late.documents().get("shop", "a");
        rig.world.runFor(Duration.ofSeconds(1));
        assertThat(got).isNotDone();
        rig.cutFromMetadata.clear();

        assertThat(rig.world.await(got).index()).isEqualTo("shop-2");
        assertThat(rig.world.await(got).document().source()).asString(UTF_8).isEqualTo("{\"v\":2}");
    }

    private <T> T overtakenBySwap(Class<?> message, Supplier<CompletableFuture<T>> read) {
        return overtakenBySwap(message, read, () -> {});
    }

    /** Holds up a read of an alias until the index that it was resolved to has been replaced and dropped. */
    private <T> T overtakenBySwap(Class<?> message, Supplier<CompletableFuture<T>> read, Runnable afterSwap) {
        fill("shop-1", 4, "{\"v\":1}");
        fill("shop-2", 8, "{\"v\":2}");
        rig.refresh("shop-1");
        aliases("{'add':{'index':'shop-1','alias':'shop'}}");
        Wires.Rule held = rig.world.wires().hold(sent -> !sent.answer() && message.isInstance(sent.request()));
        CompletableFuture<T> answer = read.get();
        rig.world.runUntil(Duration.ofSeconds(5), "the read to reach both replicas", () -> held.hits() == 2);
        held.stopMatching();

        aliases("{'add':{'index':'shop-2','alias':'shop'}},{'remove_index':{'index':'shop-1'}}");
        afterSwap.run();
        rig.world.runFor(Duration.ofSeconds(3));
        assertThat(answer).isNotDone();
        held.lift();
        return rig.world.await(answer);
    }

    @Test
    void anAliasTakesAnIndexsPlaceInOneStepOrNotAtAll() {
        fill("shop", 4, "{\"v\":1}");
        fill("shop-2", 8, "{\"v\":2}");
        rig.refresh("shop");
        String add = "{'add':{'index':'shop-2','alias':'shop'}}";
        assertThatThrownBy(() -> aliases(add)).hasMessageContaining("an index exists");
        assertThatThrownBy(() -> aliases(add + ",{'remove_index':{'indices':['shop','none']}}"))
                .hasMessage("no such index [none]");
        assertThat(rig.count("shop", "{\"match_all\":{}}")).isEqualTo(4);

        aliases(add + ",{'remove_index':{'index':'shop'}}");
        assertThat(rig.count("shop", "{\"match_all\":{}}")).isEqualTo(8);
        assertThat(rig.get("shop", "id-0").at("/_source/v").intValue()).isEqualTo(2);
        assertReplicasHold(8);
    }

    @Test
    void anOrphanedWriteIsOnRecordAndMakesNoIndex() {
        fill("shop", 4, "{}");
        delete("shop");
        rig.appendAll(IntStream.range(0, 40)
                .mapToObj(i -> i < 20
                        ? Write.upsert("other", "id-" + i, "{}")
                        : Write.upsert("shop", "id-" + i, "{}").orphaned())
                .toList());
        assertReplicasHold(20);
        assertThatThrownBy(() -> rig.get("shop", "id-30")).hasMessage("no such index [shop]");
        JsonNode rejections =
                rig.await(rig.client.rejections().page("shop", RejectionFinder.Cursor.FIRST, 1, Principal.CLUSTER));
        assertThat(rejections.get("total").intValue()).isEqualTo(20);
        assertThat(rejections.at("/rejections/0/reason").asString()).contains("deleted while the write was on its way");
    }
}
