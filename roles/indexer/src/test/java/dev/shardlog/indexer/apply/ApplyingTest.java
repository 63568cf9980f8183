package dev.shardlog.indexer.apply;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Model;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimBucket;
import java.time.Duration;
import java.util.List;
import java.util.random.RandomGenerator;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import tools.jackson.databind.JsonNode;

class ApplyingTest {
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6})
    void documentsFollowTheModelWhateverTheTimingOfRefreshes(long seed) {
        Rig rig = new Rig(seed, 5, 3);
        // Even seeds have so little memory that applying keeps stopping for a refresh.
        rig.tuning =
                new IndexerTuning(Duration.ofMillis(100 * seed), seed % 2 == 0 ? 8_000 : 1 << 20, 1 << 20, 1, 4096);
        rig.startAll().create("shop", Model.PROPERTIES);
        RandomGenerator random = rig.world.random();
        for (int round = 0; round < 60; round++) {
            Write last = null;
            for (int i = random.nextInt(40); i >= 0; i--) {
                last = Model.randomWrite("shop", random, 60);
                rig.append(last);
            }
            rig.model.assertHolds(last.id(), rig.get("shop", last.id()));
        }
        rig.assertAgreesWithModel("shop");
        rig.world.runFor(Duration.ofSeconds(1));
        assertThat(rig.model.failed).isGreaterThan(50);
        assertThat(rig.conditions.values().stream()
                        .mapToLong(it -> it.figures().get("failed_writes"))
                        .sum())
                .isEqualTo(2L * rig.model.failed);
    }

    @Test
    void theClaimOfAnIdempotencyKeyIsNoFailedWrite() {
        Rig rig = new Rig(1, 1, 1).startAll();
        rig.appendAll(List.of(Write.of(Op.CLAIM, "_keys", "key", "{}".getBytes(UTF_8))));
        rig.append(Write.set("shop", "absent", "{}"));
        rig.world.runFor(Duration.ofSeconds(5));
        assertThat(rig.conditions.values())
                .extracting(it -> it.figures().get("failed_writes"))
                .containsExactly(1L);
    }

    @Test
    void addingIsExact() {
        Rig rig = new Rig(1, 1, 1).startAll();
        rig.append(Write.upsert("shop", "a", "{\"n\":9007199254740993,\"p\":0.1}"));
        rig.append(Write.add("shop", "a", "{\"n\":2,\"p\":0.2,\"new\":-3}"));
        rig.append(Write.add("shop", "a", "{\"p\":1e999999999}"));
        assertThat(new String(rig.document("shop", "a").source(), UTF_8))
                .isEqualTo("{\"n\":9007199254740995,\"p\":0.3,\"new\":-3}");
    }

    @Test
    void writesThatLuceneOrTheLimitsWouldRefuseChangeNothing() {
        Rig rig = new Rig(1, 1, 1).startAll();
        rig.create("shop", "{\"k\":{\"type\":\"keyword\"},\"b\":{\"type\":\"byte\"}}");
        String half = "x".repeat(600_000);
        rig.append(Write.upsert("shop", "a", "{\"one\":\"" + half + "\"}"));
        List<String> bad = List.of(
                "{\"two\":\"" + half + "\"}",
                "{\"k\":\"" + "é".repeat(20_000) + "\"}",
                "{\"b\":128}",
                "{\"b\":1,\"b\":2}",
                "{\"_id\":\"x\"}",
                "{\"\":1}",
                "{\"a..b\":1}",
                "{\"k.x\":1}",
                "{\"f\":1e400}",
                "{\"mixed\":[1,{\"x\":1}]}",
                "{} {}",
                "");
        bad.forEach(doc -> rig.append(Write.set("shop", "a", doc)));
        rig.append(Write.set("shop", "a", "{\"b\":-128}"));
        JsonNode got = rig.get("shop", "a");
        assertThat(got.get("_source").propertyNames()).containsExactly("one", "b");
        assertThat(got.get("_version").intValue()).isEqualTo(2);
        rig.refresh("shop");
        assertThat(rig.count("shop", "{\"term\":{\"b\":-128}}")).isOne();
    }

    @Test
    void aDigestTellsDifferentDocumentsApartAndWorksUnderLoad() {
        Rig rig = new Rig(1, 1, 2).startAll();
        // With a snapshot to start from, a new replica would not read the start of the log.
        rig.bucket.refuse(call -> call.verb() == SimBucket.Verb.PUT);
        rig.append(Write.upsert("shop", "a", "{\"n\":1}"));
        rig.get("shop", "a");
        rig.world.runFor(Duration.ofSeconds(1));
        rig.nodes.get("indexer-1").every(Duration.ofMillis(3), () -> rig.append(Write.add("shop", "a", "{\"n\":1}")));
        assertThat(rig.await(rig.client.digest(0)).get("agree").booleanValue()).isTrue();

        // One replica rebuilds from a log that differs in one digit.
        rig.log.getFirst().set(0, new LogRecord(0, 0, Write.upsert("shop", "a", "{\"n\":2}")));
        rig.restart("indexer-2", new MemoryFolders());
        assertThat(rig.await(rig.client.digest(0)).get("agree").booleanValue()).isFalse();
    }
}
