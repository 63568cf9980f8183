package dev.shardlog.indexer.apply;

import static dev.shardlog.indexer.Shops.analyzer;
import static dev.shardlog.indexer.Shops.joined;
import static dev.shardlog.indexer.Shops.normalizer;
import static dev.shardlog.indexer.Shops.synonyms;
import static dev.shardlog.indexer.Shops.upsert;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatNoException;

import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.mapping.Creations;
import dev.shardlog.index.analysis.WorkMeter;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.Shops;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.reads.RejectionFinder.Cursor;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import dev.shardlog.testkit.KnownBug;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.Arguments;
import org.junit.jupiter.params.provider.MethodSource;

/** One index's backlog of costly writes keeps no other waiting. All nodes run on this thread, so its meter counts their work. */
@Tag("slow")
class CostlyTenantTest {
    private static final String TEXT = "{'f':{'type':'text'},'stock':{'type':'long'}}";

    /** Its documents are charged for much more than they take, which keeps a test short. */
    private static final String CLASSIC = analyzer("{'tokenizer':'classic'}");

    private static final String DASHES = "'" + "1-".repeat(4000) + "1'";

    static Stream<Arguments> backlogs() {
        String longer = "{'type':'pattern_replace','pattern':'1','replacement':'" + "x".repeat(500) + "'}";
        return Stream.of(
                Arguments.of(
                        analyzer("{'tokenizer':'standard','filter':" + synonyms("synonym", 100) + "}"),
                        TEXT,
                        "[" + joined(500, n -> "'tv'") + "]"),
                Arguments.of(
                        normalizer(longer),
                        "{'f':{'type':'keyword','normalizer':'own'}}",
                        "[" + joined(1000, n -> "1") + "]"),
                Arguments.of(CLASSIC, TEXT, DASHES),
                // These are rejected, so they leave nothing to index.
                Arguments.of(CLASSIC, TEXT, "'" + "1-".repeat(10_000) + "1'"));
    }

    @ParameterizedTest(name = "{index}")
    @MethodSource("backlogs")
    void aWriteBehindABacklogIsFoundAfterBoundedWork(String analysis, String properties, String value) {
        Shops shops = new Shops(new Rig(1, 2, 1, 1, 1), analysis, properties);
        long before = WorkMeter.ofThread().steps();
        shops.rig.appendAll(IntStream.range(0, 2000)
                .mapToObj(n -> upsert("id-" + n, "{'f':" + value + "}"))
                .toList());
        shops.rig.appendAll(List.of(Write.upsert("orders", "1", Shops.json("{'note':'paid'}"))));

        assertThat(shops.count("orders", "{'match':{'note':'paid'}}")).isOne();
        assertThat(shops.rig.document("orders", "1")).isNotNull();
        assertThat(WorkMeter.ofThread().steps() - before).isLessThan(2 * WorkMeter.MOST_STEPS);
    }

    @Test
    void soIsOneThatBringsNewFields() {
        Shops shops = new Shops(new Rig(1, 2, 1, 1, 1), CLASSIC, TEXT);
        long before = WorkMeter.ofThread().steps();
        logBacklog(shops);
        shops.rig.appendAll(List.of(
                Write.upsert("orders", "1", Shops.json("{'size':'large'}")),
                Write.set("orders", "1", Shops.json("{'size':7,'parcels':2}"))));

        assertThat(shops.count("orders", "{'term':{'parcels':2}}")).isOne();
        assertThat(WorkMeter.ofThread().steps() - before).isLessThan(2 * WorkMeter.MOST_STEPS);
    }

    @Test
    void soIsOneWhoseNewFieldHadToWaitForTheMetadata() {
        assertANewFieldPassesASlowBacklog(List.of("indexer-1"), List.of());
    }

    @Test
    void soIsOneWhoseNewFieldComesBehindASlowBacklog() {
        assertANewFieldPassesASlowBacklog(List.of(), List.of());
    }

    @Test
    @KnownBug(id = "hang-2610", failsWith = "the write with the new field")
    void soIsOneWhoseNewFieldFollowsAPatchThatDoesNotFit() {
        assertANewFieldPassesASlowBacklog(List.of(), List.of(Write.set("orders", "2", Shops.json("{'count':'many'}"))));
    }

    private static void assertANewFieldPassesASlowBacklog(List<String> cutOff, List<Write> before) {
        Shops shops = new Shops(new Rig(1, 1, 1, 1, 1), CLASSIC, TEXT);
        Rig rig = shops.rig;
        rig.slowWorkers.put("indexer-1", "invert");
        rig.cutFromMetadata.addAll(cutOff);
        logBacklog(shops);
        rig.appendAll(before);
        rig.appendAll(List.of(Write.upsert("orders", "1", Shops.json("{'parcels':2}"))));
        rig.world.runFor(Duration.ofSeconds(10));
        rig.cutFromMetadata.clear();
        rig.world.runFor(Duration.ofSeconds(20));

        assertThat(countNow(rig, "orders", "{}"))
                .as("the write with the new field")
                .isOne();
        assertThat(countNow(rig, "shop", "{}"))
                .as("what is applied of the backlog")
                .isLessThan(1000);
    }

    /** Logs 2,000 changes of a short text, in a document whose other text has so many words. */
    private static Shops patched(int words) {
        Shops shops = new Shops(
                new Rig(1, 1, 1, 1, 1),
                analyzer("{'tokenizer':'standard','filter':['lowercase','snowball']}"),
                "{'f':{'type':'text'},'status':{'type':'text'}}");
        shops.rig.appendAll(List.of(upsert("1", "{'f':'" + "tables ".repeat(words) + "'}")));
        assertThat(shops.documents()).isOne();
        shops.rig.appendAll(IntStream.range(0, 2000)
                .mapToObj(n -> Write.set("shop", "1", Shops.json("{'status':'lent " + n + " times'}")))
                .toList());
        return shops;
    }

    @Test
    void soIsOneBehindSmallPatchesOfALongDocument() {
        Shops shops = patched(10_000);
        long before = WorkMeter.ofThread().steps();
        shops.rig.appendAll(List.of(Write.upsert("orders", "1", Shops.json("{'note':'paid'}"))));
        assertThat(shops.count("orders", "{'match':{'note':'paid'}}")).isOne();
        long untilFound = WorkMeter.ofThread().steps() - before;
        assertThat(shops.count("shop", "{'match':{'status':'1999'}}")).isOne();
        assertThat(untilFound).isLessThan((WorkMeter.ofThread().steps() - before) / 2);
    }

    /** Skipped writes are read twice, and hold up checkpoints. */
    @Test
    void patchesOfAUsualProductAreNotSkipped() {
        Shops shops = patched(300);
        assertThat(shops.count("shop", "{'match':{'status':'1999'}}")).isOne();
        assertThat(shops.rig.recordsRead).isEqualTo(shops.rig.log.getFirst().size());
    }

    @Test
    void buildingItsAnalyserOnceMakesNoIndexCostly() {
        Shops shops = new Shops(new Rig(1, 1, 1, 1, 1), CLASSIC, TEXT);
        String body = """
                {'settings':{'analysis':{'filter':{'same':{'type':'synonym','synonyms':[%s]}},
                'analyzer':{'default':{'tokenizer':'standard','filter':['same']}}}},'mappings':{'properties':%s}}
                """.formatted(joined(20_000, n -> "'sofa%d,couch%d,divan%d'".formatted(n, n, n)), TEXT);
        shops.rig.await(shops.rig.indexes.create("sofas", Shops.json(body).getBytes(UTF_8)));
        long before = WorkMeter.ofThread().steps();
        logBacklog(shops);
        shops.rig.appendAll(IntStream.range(0, 3)
                .mapToObj(n -> Write.upsert("sofas", "id-" + n, Shops.json("{'f':'sofa7'}")))
                .toList());
        assertThat(shops.count("sofas", "{'term':{'f':'couch7'}}")).isEqualTo(3);
        assertThat(WorkMeter.ofThread().steps() - before).isLessThan(2 * WorkMeter.MOST_STEPS);
    }

    private static void logBacklog(Shops shops) {
        shops.rig.appendAll(IntStream.range(0, 2000)
                .mapToObj(n -> upsert("id-" + n, "{'f':" + DASHES + "}"))
                .toList());
    }

    /** Sends a request once, behind a backlog and a write to {@code orders}, and gives the work that was done before its answer. */
    private static long assertPassesTheBacklog(Function<Rig, CompletableFuture<?>> request) {
        Shops shops = new Shops(new Rig(1, 1, 1, 1, 1), CLASSIC, TEXT);
        long before = WorkMeter.ofThread().steps();
        logBacklog(shops);
        shops.rig.appendAll(List.of(Write.upsert("orders", "1", Shops.json("{'note':'paid'}"))));
        assertThatNoException().as("the answer").isThrownBy(() -> shops.rig.world.await(request.apply(shops.rig)));
        long work = WorkMeter.ofThread().steps() - before;
        assertThat(countNow(shops.rig, "shop", "{}"))
                .as("what is applied of the backlog")
                .isLessThan(100);
        return work;
    }

    private static long countNow(Rig rig, String indexes, String body) {
        return rig.await(rig.client
                        .searching()
                        .count(
                                indexes,
                                new SearchParameters(Map.of()),
                                Shops.json(body).getBytes(UTF_8)))
                .get("count")
                .longValue();
    }

    @Test
    void aRefreshOfAnotherIndexPassesTheBacklog() {
        assertThat(assertPassesTheBacklog(rig -> rig.client.refresh("orders", "")))
                .isLessThan(2 * WorkMeter.MOST_STEPS);
    }

    @Test
    void soDoesAListOfItsRejections() {
        assertPassesTheBacklog(rig -> rig.client.rejections().page("orders", Cursor.FIRST, 10, Principal.CLUSTER));
    }

    @Test
    void soDoesARefreshThatMatchesNoIndex() {
        assertPassesTheBacklog(rig -> {
            rig.commit(Creations.complete(rig.state));
            return rig.client.refresh("absent-*", "");
        });
    }

    @Test
    void soDoesAListOfRejectionsAfterADeletion() {
        assertPassesTheBacklog(rig -> {
            rig.commit(Creations.complete(rig.state));
            return rig.indexes
                    .delete("orders", true)
                    .thenCompose(deleted -> rig.indexes.create("orders", "{}".getBytes(UTF_8)))
                    .thenCompose(
                            created -> rig.client.rejections().page("orders", Cursor.FIRST, 10, Principal.CLUSTER));
        });
    }

    @Test
    void thatListHasOnlyTheRejectionsOfTheNewIndex() {
        Shops shops = new Shops(new Rig(1, 1, 1, 1, 1), CLASSIC, TEXT);
        Rig rig = shops.rig;
        rig.appendAll(List.of(Write.set("orders", "on-record", "{}")));
        assertRejected(rig, "on-record");
        logBacklog(shops);
        rig.appendAll(List.of(Write.set("orders", "early", "{}")));
        assertRejected(rig, "on-record", "early");
        rig.commit(Creations.complete(rig.state));
        rig.world.await(rig.indexes.delete("orders", true));
        rig.world.await(rig.indexes.create("orders", "{}".getBytes(UTF_8)));
        rig.appendAll(List.of(Write.set("orders", "new", "{}")));

        assertRejected(rig, "new");
        assertThat(countNow(rig, "shop", "{}")).isLessThan(1000);
        assertThat(shops.documents()).isEqualTo(2000);
        assertRejected(rig, "new");
    }

    private static void assertRejected(Rig rig, String... ids) {
        var page = rig.await(rig.client.rejections().page("orders", Cursor.FIRST, 10, Principal.CLUSTER));
        assertThat(page.get("rejections").findValuesAsString("id")).containsExactly(ids);
        assertThat(page.get("total").intValue()).isEqualTo(ids.length);
    }

    @Test
    void soDoesItsExport() {
        assertPassesTheBacklog(rig -> rig.client.exports().open("orders", false, Principal.CLUSTER));
    }

    @Test
    void soDoesItsReplacement() {
        long work = assertPassesTheBacklog(rig -> {
            rig.commit(Creations.complete(rig.state));
            return rig.indexes
                    .delete("orders", true)
                    .thenCompose(deleted -> rig.indexes.create("orders", "{}".getBytes(UTF_8)))
                    .thenCompose(created -> rig.client.refresh("orders", ""));
        });
        assertThat(work).isLessThan(2 * WorkMeter.MOST_STEPS);
    }

    @Test
    void soDoesAChangeOfItsMapping() {
        assertPassesTheBacklog(rig -> {
            rig.appendAll(List.of(upsert("last", "{'f':" + DASHES + "}")));
            return rig.indexes.extend(
                    "orders", Shops.json("{'dynamic':'strict'}").getBytes(UTF_8));
        });
    }

    @Test
    @KnownBug(id = "hang-304", failsWith = "what is applied of the backlog")
    void soDoesASnapshot() {
        Shops shops = new Shops(new Rig(1, 1, 1, 1, 1), CLASSIC, TEXT);
        shops.rig.slowWorkers.put("indexer-1", "invert");
        logBacklog(shops);
        assertThat(shops.rig.document("orders", "1")).isNull();
        shops.noSnapshots.lift();
        Partition partition = shops.rig.state.layout().partitions().getFirst();
        shops.rig.world.runUntil(
                Duration.ofHours(1), "a snapshot", () -> Snapshot.of(shops.rig.state, partition) != null);
        assertThat(countNow(shops.rig, "shop", "{}"))
                .as("what is applied of the backlog")
                .isLessThan(1000);
    }

    @Test
    void aChangeOfTheCostlyIndexsMappingOvertakesNoneOfItsWrites() {
        Shops shops = new Shops(new Rig(1, 1, 1, 1, 1), CLASSIC, TEXT);
        shops.rig.appendAll(IntStream.range(0, 200)
                .mapToObj(n -> upsert("id-" + n, "{'f':" + DASHES + "}"))
                .toList());
        shops.rig.appendAll(List.of(upsert("last", "{'size':'large'}"), Write.upsert("orders", "1", "{}")));

        var _ = shops.persist(() -> shops.rig
                .indexes
                .extend(
                        "shop",
                        Shops.json("{'properties':{'size':{'type':'long'}}}").getBytes(UTF_8))
                .handle((changed, refused) -> {
                    if (refused != null && Failure.of(refused).isTransient()) {
                        throw Failure.of(refused);
                    }
                    return true;
                }));
        assertThat(shops.documents()).isEqualTo(201);
    }

    @Test
    void aFreshSearchWaitsForNoOtherIndexsPendingText() {
        Shops shops = new Shops(new Rig(1, 1, 1, 1, 1), CLASSIC, TEXT);
        shops.rig.slowWorkers.put("indexer-1", "invert");
        Runnable search =
                () -> shops.rig.await(shops.rig.client.searching().count("orders", Shops.FRESH, "{}".getBytes(UTF_8)));
        search.run();
        logBacklog(shops);
        // Until the log has been read, any of it might be for this index.
        assertThat(shops.rig.document("orders", "1")).isNull();
        for (int n = 0; n < 5; n++) {
            search.run();
        }
    }

    @Test
    void whatPassesTheBacklogIsWholeAndLeavesTheCostlyIndexSearchable() {
        Shops shops = new Shops(new Rig(1, 2, 1, 1, 1), CLASSIC, TEXT);
        Rig rig = shops.rig;
        long before = WorkMeter.ofThread().steps();
        logBacklog(shops);
        rig.appendAll(List.of(
                Write.upsert("orders", "1", Shops.json("{'note':'paid'}")), Write.set("orders", "absent", "{}")));

        var _ = shops.persist(() -> rig.client.refresh("orders", ""));
        for (String indexes : List.of("orders", "orders,shop")) {
            assertThat(countNow(rig, indexes, "{'query':{'match':{'note':'paid'}}}"))
                    .isOne();
        }
        assertThat(new String(
                        shops.persist(() -> rig.client.rejections().page("orders", Cursor.FIRST, 10, Principal.CLUSTER))
                                .json(),
                        UTF_8))
                .containsOnlyOnce("absent");
        assertThat(WorkMeter.ofThread().steps() - before).isLessThan(4 * WorkMeter.MOST_STEPS);
    }

    @Test
    void everyWriteIsAppliedOnceAndInItsOrderThroughARestart() {
        Shops shops = new Shops(new Rig(1, 2, 2, 2, 1), CLASSIC, TEXT);
        shops.rig.appendAll(List.of(Write.upsert("orders", "sum", Shops.json("{'count':0}"))));
        int rounds = 100;
        for (int n = 0; n < rounds; n++) {
            shops.rig.appendAll(List.of(
                    upsert("id-" + n, "{'f':" + DASHES + ",'stock':1}"),
                    Write.add("shop", "id-" + n, Shops.json("{'stock':1}")),
                    Write.add("orders", "sum", Shops.json("{'count':1}"))));
        }
        shops.rig.world.runFor(Duration.ofSeconds(1));
        shops.rig.restart("indexer-1", shops.rig.disks.get("indexer-1"));
        shops.rig.awaitReady();

        assertThat(shops.count("shop", "{'term':{'stock':2}}")).isEqualTo(rounds);
        assertThat(shops.count("orders", "{'term':{'count':" + rounds + "}}")).isOne();
        shops.rig.world.runFor(Duration.ofSeconds(30));
        for (int shard = 0; shard < 2; shard++) {
            assertThat(shops.rig
                            .await(shops.rig.client.digest(shard))
                            .get("agree")
                            .booleanValue())
                    .isTrue();
        }
        shops.noSnapshots.lift();
        shops.rig.awaitCleanup();
    }
}
