package dev.shardlog.indexer.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.writes.Conditions;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Model;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.Shops;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.query.reads.RejectionFinder;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Indexers that cannot reach the metadata, with new fields in their log. A twin that can reach it says what is right. */
@Tag("slow")
class OvertakingTest {
    private static final int SHARDS = 2;
    private static final int IDS = 30;
    private static final SearchParameters FRESH = new SearchParameters(Map.of("max_staleness", "0"));

    private static Rig rig(long seed) {
        Rig rig = new Rig(seed, SHARDS, 2, 2, 1).startAll();
        rig.keepsWholeLog = true;
        rig.create("shop", Model.PROPERTIES);
        rig.create("events", Model.PROPERTIES);
        rig.world.runFor(Duration.ofSeconds(1));
        return rig;
    }

    private static void cut(Rig rig) {
        rig.cutFromMetadata.addAll(rig.nodes.keySet());
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4})
    void everyWriteHasTheOutcomeThatItHasInOrder(long seed) {
        Random random = new Random(seed);
        Rig rig = rig(seed);
        Rig twin = rig(seed);
        List<Ack> acks = new ArrayList<>();
        for (int outage = 0; outage < 3; outage++) {
            cut(rig);
            for (int batch = 0; batch < 6; batch++) {
                List<Write> writes =
                        Stream.generate(() -> randomWrite(random)).limit(80).toList();
                // Deletions expire within an outage.
                rig.nowMicros += random.nextInt(40_000_000);
                twin.nowMicros = rig.nowMicros;
                List<Ack> logged = rig.appendAll(writes);
                acks.addAll(twin.appendAll(writes));
                rig.world.runFor(Duration.ofSeconds(2));
                List<Ack> ofShop = IntStream.range(0, writes.size())
                        .filter(place -> writes.get(place).index().equals("shop"))
                        .mapToObj(logged::get)
                        .toList();

                assertThat(outcomes(rig, ofShop)).isEqualTo(outcomes(twin, ofShop));
                assertThat(gets(rig, "shop")).isEqualTo(gets(twin, "shop"));
                assertThat(freshHits(rig, "shop")).isEqualTo(freshHits(twin, "shop"));
            }
            // The next outage begins before all that was skipped has been applied.
            rig.cutFromMetadata.clear();
            rig.world.runFor(Duration.ofMillis(100 + random.nextInt(200)));
        }
        rig.world.runFor(Duration.ofSeconds(10));

        assertThat(outcomes(rig, acks)).isEqualTo(outcomes(twin, acks)).noneMatch(each -> each.contains("FORGOTTEN"));
        rig.awaitCleanup();
        rig.restart("indexer-1", new MemoryFolders());
        rig.awaitReady();
        assertAlike(rig, twin);
    }

    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3})
    void soHasOneThatIsTriedAgainBehindACostlyBacklog(long seed) {
        Random random = new Random(seed);
        Rig rig = rig(seed);
        Rig twin = rig(seed);
        byte[] costly = Shops.json("{'settings':{'analysis':{'analyzer':{'default':{'tokenizer':'classic'}}}},"
                        + "'mappings':{'properties':{'f':{'type':'text'}}}}")
                .getBytes(UTF_8);
        for (Rig each : List.of(rig, twin)) {
            each.await(each.indexes.create("costly", costly));
            each.world.runFor(Duration.ofSeconds(1));
        }
        rig.nodes.keySet().forEach(name -> rig.slowWorkers.put(name, "invert"));
        for (Rig each : List.of(rig, twin)) {
            each.appendAll(upserts("costly", 600, "{\"f\":\"" + "1-".repeat(4000) + "1\"}"));
        }
        List<Ack> acks = new ArrayList<>();
        for (int outage = 0; outage < 3; outage++) {
            cut(rig);
            List<Write> writes = Stream.generate(() -> randomWrite(random))
                    .filter(OvertakingTest::holdsUpNoField)
                    .limit(300)
                    .toList();
            rig.appendAll(writes);
            acks.addAll(twin.appendAll(writes));
            rig.world.runFor(Duration.ofSeconds(3));
            // The next outage may begin before all that was deferred has been tried again.
            rig.cutFromMetadata.clear();
            rig.world.runFor(Duration.ofMillis(100 + random.nextInt(400)));
        }
        rig.world.runFor(Duration.ofSeconds(10));

        assertThat(gets(rig, "events")).isEqualTo(gets(twin, "events"));
        assertThat(outcomes(rig, acks)).isEqualTo(outcomes(twin, acks));
        assertThat(rig.count("costly", "{\"match_all\":{}}")).isLessThan(600);
        rig.slowWorkers.clear();
        rig.awaitCleanup();
        twin.awaitCleanup();
        assertAlike(rig, twin);
    }

    /** A patch that does not fit its index holds up new fields until its turn (hang-2610). */
    private static boolean holdsUpNoField(Write write) {
        return write.index().equals("shop")
                || write.op() == Op.UPSERT
                || write.op() == Op.DELETE
                || new String(write.doc(), UTF_8).matches("\\{\"stock\":-?[0-9]{1,2}}");
    }

    private static Write randomWrite(Random random) {
        Write write = Model.randomWrite(random.nextBoolean() ? "shop" : "events", random, IDS);
        if (write.index().equals("events") && random.nextInt(20) == 0) {
            write = Write.upsert("events", write.id(), "{\"new" + random.nextInt(100) + "\":1}");
        } else if (random.nextInt(6) == 0) {
            write = Write.delete(write.index(), write.id());
        }
        Conditions.Check check = List.of(Conditions.Check.NONE, Conditions.Check.ABSENT, Conditions.Check.EXTERNAL)
                .get(random.nextInt(3));
        byte[] conditions = new Conditions(check, random.nextInt(20), 0, 0).encode();
        return write.op() == Op.ADD || random.nextInt(3) == 0
                ? write
                : new Write(write.op(), write.index(), write.id(), write.doc(), conditions);
    }

    @Test
    void onlyWhatNeedsTheSkippedWriteIsRefused() {
        Rig rig = rig(1);
        cut(rig);
        rig.appendAll(List.of(Write.upsert("events", "new", "{\"new\":1}")));
        rig.appendAll(upserts("events", IDS, "{\"stock\":1}"));
        rig.world.runFor(Duration.ofSeconds(30));

        assertThat(gets(rig, "events")).allMatch(each -> each.contains("\"stock\":1"));
        assertThat(rig.count("events", "{\"match_all\":{}}")).isEqualTo(IDS);
        assertThatThrownBy(() -> rig.get("events", "new")).isInstanceOf(Failure.class);
        assertThatThrownBy(() -> freshHits(rig, "events")).hasMessageContaining("[max_staleness]");
    }

    @Test
    void aRestartAppliesNoEarlyWriteTwice() {
        Rig rig = rig(1);
        rig.appendAll(upserts("shop", IDS, "{\"stock\":1}"));
        rig.awaitCleanup();
        cut(rig);
        rig.appendAll(upserts("events", 1, "{\"new\":1}"));
        rig.appendAll(IntStream.range(0, IDS)
                .mapToObj(n -> Write.add("shop", "sku/" + n, "{\"stock\":1}"))
                .toList());
        rig.world.runFor(Duration.ofSeconds(30));

        List.copyOf(rig.nodes.keySet()).forEach(name -> rig.restart(name, rig.disks.get(name)));
        rig.cutFromMetadata.clear();
        rig.awaitReady();

        assertThat(gets(rig, "shop")).allMatch(each -> each.contains("\"stock\":2"));
        assertThat(freshHits(rig, "events")).hasSize(1);
    }

    @Test
    void aFloodOfNewFieldsAndRejectionsHoldsUpOnlyItsOwnIndexes() {
        Rig rig = rig(1);
        Rig twin = rig(1);
        for (Rig each : List.of(twin, rig)) {
            each.create("bad", Model.PROPERTIES);
            each.world.runFor(Duration.ofSeconds(1));
        }
        cut(rig);
        for (Rig each : List.of(twin, rig)) {
            each.appendAll(upserts("events", 4000, "{\"new\":1}"));
            each.appendAll(upserts("bad", 2000, "{\"stock\":\"many\"}"));
            each.appendAll(upserts("shop", IDS, "{\"stock\":1}"));
            each.world.runFor(Duration.ofSeconds(15));
        }
        assertThat(freshHits(rig, "shop")).hasSize(IDS);

        rig.cutFromMetadata.clear();
        rig.awaitCleanup();
        assertAlike(rig, twin);
        assertThat(rejections(rig, "bad")).isEqualTo(rejections(twin, "bad")).contains("\"total\":2000");
    }

    private static List<Write> upserts(String index, int count, String doc) {
        return IntStream.range(0, count)
                .mapToObj(n -> Write.upsert(index, "sku/" + n, doc))
                .toList();
    }

    private static void assertAlike(Rig rig, Rig twin) {
        for (int shard = 0; shard < SHARDS; shard++) {
            assertThat(rig.await(rig.client.digest(shard))).isEqualTo(twin.await(twin.client.digest(shard)));
        }
        for (String index : List.of("shop", "events")) {
            assertThat(freshHits(rig, index)).isEqualTo(freshHits(twin, index));
            assertThat(rejections(rig, index)).isEqualTo(rejections(twin, index));
        }
    }

    private static String rejections(Rig rig, String index) {
        return rig.await(rig.client.rejections().page(index, RejectionFinder.Cursor.FIRST, 1000, Principal.CLUSTER))
                .toString();
    }

    private static List<String> outcomes(Rig rig, List<Ack> acks) {
        return rig.world.await(rig.client.documents().outcomes(acks)).stream()
                .map((Outcome each) -> each.kind() + " " + each.version() + " " + each.seqNo())
                .toList();
    }

    private static List<String> gets(Rig rig, String index) {
        return IntStream.range(0, IDS)
                .mapToObj(n -> rig.get(index, "sku/" + n).toString())
                .toList();
    }

    private static List<String> freshHits(Rig rig, String index) {
        byte[] request = "{\"size\":10000,\"version\":true}".getBytes(UTF_8);
        return rig.await(rig.client.searching().search(index, FRESH, request))
                .at("/hits/hits")
                .valueStream()
                .map(Object::toString)
                .sorted()
                .toList();
    }
}
