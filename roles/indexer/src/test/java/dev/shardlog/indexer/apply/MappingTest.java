package dev.shardlog.indexer.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MappingTest {
    @Test
    void typesAreGuessedAsOpenSearchGuessesThemButForFractions() {
        Rig rig = new Rig(1, 2, 2).startAll();
        rig.append(Write.upsert("shop", "a", """
                {"s": "2027", "n": [null, 1, 2.5], "f": 1.5, "b": true, "d": "2027-01-05T10:00:00Z",
                 "o": [{"x": 1}], "p.q": 2, "empty": {}, "none": null, "nothing": []}"""));
        rig.refresh("shop");
        assertThat(rig.await(rig.indexes.mapping("shop")).at("/shop/mappings/properties"))
                .isEqualTo(Rig.JSON.readTree("""
                        {"s": {"type": "text", "fields": {"keyword": {"type": "keyword", "ignore_above": 256}}},
                         "n": {"type": "double"}, "f": {"type": "double"}, "b": {"type": "boolean"}, "d": {"type": "date"},
                         "o": {"properties": {"x": {"type": "long"}}}, "p": {"properties": {"q": {"type": "long"}}},
                         "empty": {"type": "object"}}"""));
        for (String query : List.of(
                "{\"term\":{\"s.keyword\":\"2027\"}}",
                "{\"term\":{\"n\":2.5}}",
                "{\"term\":{\"f\":\"1.5\"}}",
                "{\"match\":{\"b\":true}}",
                "{\"term\":{\"d\":\"2027-01-05\"}}",
                "{\"range\":{\"d\":{\"gt\":\"2027-01-04\",\"lte\":\"2027-01-05\"}}}",
                "{\"term\":{\"o.x\":1}}",
                "{\"term\":{\"_id\":\"a\"}}")) {
            assertThat(rig.count("shop", query)).as(query).isOne();
        }
    }

    /** The type, and the shard, of the earliest write change with the seed. */
    @Test
    void shardsThatRaceToTypeAFieldAllAcceptTheEarliestWrite() {
        for (int seed = 0; seed < 8; seed++) {
            Rig rig = new Rig(seed, 8, 4).startAll();
            List<String> values = List.of("7", "true", "{\"x\":1}");
            for (int sent = 0; sent < 30; sent++) {
                int i = (seed + sent) % 30;
                rig.nowMicros++;
                rig.append(Write.upsert("shop", "id-" + i, "{\"v\":" + values.get(i % 3) + "}"));
            }
            rig.refresh("shop");
            assertThat(rig.conflicts).as("proposals that lost").isPositive();
            String type = rig.await(rig.indexes.mapping("shop"))
                    .at("/shop/mappings/properties/v/type")
                    .asString("object");
            assertThat(type).isEqualTo(List.of("long", "boolean", "object").get(seed % 3));
            for (int i = 0; i < 30; i++) {
                assertThat(rig.get("shop", "id-" + i).get("found").booleanValue())
                        .isEqualTo(i % 3 == seed % 3);
            }
            for (int shard = 0; shard < 8; shard++) {
                assertThat(rig.await(rig.client.digest(shard)).get("agree").booleanValue())
                        .isTrue();
            }
        }
    }

    @Test
    void aNewFieldWaitsForTheMetadataWhileOtherShardsGoOn() {
        Rig rig = new Rig(1, 8, 1).startAll();
        rig.create("shop", "{\"n\":{\"type\":\"long\"}}");
        rig.world.runFor(Duration.ofSeconds(1));
        rig.cutFromMetadata.add("indexer-1");
        rig.append(Write.upsert("shop", "new", "{\"m\":1}"));
        int stalled = Write.shardOf("shop", "new", 8);
        String neighbour = IntStream.range(0, 100)
                .mapToObj(i -> "id-" + i)
                .filter(id -> Write.shardOf("shop", id, 8) == (stalled ^ 1))
                .findFirst()
                .orElseThrow();
        rig.append(Write.upsert("shop", neighbour, "{\"n\":1}"));
        assertThat(rig.get("shop", neighbour).get("found").booleanValue()).isTrue();
        assertThatThrownBy(() -> rig.get("shop", "new")).hasMessageContaining("behind the log");
        rig.cutFromMetadata.clear();
        assertThat(rig.get("shop", "new").get("found").booleanValue()).isTrue();
    }

    @Test
    void fieldsAreAddedInBatchesUpToTheLimit() {
        Rig rig = new Rig(1, 1, 2).startAll();
        long before = rig.state.version();
        for (int i = 0; i < 101; i++) {
            String prefix = "\"f" + i + "_";
            rig.append(Write.upsert(
                    "shop",
                    "id-" + i,
                    IntStream.range(0, 100)
                            .mapToObj(j -> prefix + j + "\":1")
                            .collect(Collectors.joining(",", "{", "}"))));
        }
        rig.refresh("shop");
        assertThat(rig.state.version() - before).isLessThan(20);
        assertThat(rig.state.values("fields/shop/")).hasSize(Mapping.MAX_FIELDS);
        assertThat(rig.count("shop", "{\"match_all\":{}}")).isEqualTo(100);
    }

    @Test
    void indexesKeepTheirTypesAndDocumentsApart() {
        Rig rig = new Rig(1, 1, 1).startAll();
        rig.append(Write.upsert("a", "x", "{\"v\":1}"));
        rig.append(Write.upsert("b", "x", "{\"v\":\"one\"}"));
        rig.refresh("a");
        assertThat(rig.count("a", "{\"match_all\":{}}")).isOne();
        assertThat(rig.count("b", "{\"bool\":{\"must_not\":{\"match\":{\"v\":\"one\"}}}}"))
                .isZero();
        assertThatThrownBy(() -> rig.create("a", "{}")).hasMessage("index [a] already exists");
        assertThatThrownBy(() -> rig.get("c", "x")).hasMessage("no such index [c]");
        assertThatThrownBy(() -> rig.refresh("c")).hasMessage("no such index [c]");
        rig.create("c", "{}");
        assertThat(rig.document("c", "x")).isNull();
    }
}
