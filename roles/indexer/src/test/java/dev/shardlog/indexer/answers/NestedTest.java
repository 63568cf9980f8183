package dev.shardlog.indexer.answers;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.index.columns.ChildSpace;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.NestedCatalog;
import dev.shardlog.testkit.NestedSearches;
import java.time.Duration;
import java.util.List;
import java.util.Random;
import java.util.stream.Stream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import tools.jackson.databind.JsonNode;

/** The answers themselves are compared with OpenSearch's elsewhere. Here no layout and no history may change them. */
@Tag("slow")
class NestedTest {
    @Test
    void changesMergesRestartsAndSnapshotsLeaveTheAnswersOfAFreshIndex() {
        int seed = 1;
        Random random = new Random(seed);
        NestedCatalog catalog = new NestedCatalog(random, "shop", 200);
        NestedCatalog other = new NestedCatalog(random, "other", 40);
        Rig rig = new Rig(seed, 8, 4).startAll();
        rig.create("shop", NestedCatalog.PROPERTIES);
        rig.create("other", NestedCatalog.PROPERTIES);
        rig.appendAll(catalog.load());
        for (int round = 0; round < 24; round++) {
            rig.appendAll(Stream.generate(catalog::change).limit(60).toList());
            rig.appendAll(List.of(
                    other.change(),
                    other.change(),
                    Write.upsert("flat", "" + round, "{\"variants\":[{\"price\":1}]}")));
            rig.refresh("shop");
            if (round == 8) {
                rig.awaitCleanup();
                List.copyOf(rig.nodes.keySet()).forEach(name -> rig.restart(name, new MemoryFolders()));
                rig.awaitReady();
            } else if (round % 8 == 7) {
                rig.awaitCleanup();
                List.copyOf(rig.nodes.keySet()).forEach(name -> rig.restart(name, rig.disks.get(name)));
                rig.awaitReady();
            }
        }
        catalog.products()
                .forEach((id, product) -> assertThat(rig.document("shop", id).source())
                        .asString(UTF_8)
                        .isEqualTo(product.toString()));
        for (int shard = 0; shard < 8; shard++) {
            assertThat(rig.await(rig.client.digest(shard)).get("agree").booleanValue())
                    .isTrue();
        }
        assertSameAnswers(rig, loaded(catalog, 1, 64 << 20), random, 150);
    }

    /** The children of one window of documents then span several stretches, which small segments never have. */
    @Test
    void aLargeSegmentAnswersLikeManySmallOnes() {
        Random random = new Random(3);
        NestedCatalog catalog = new NestedCatalog(random, "shop", 14_000);
        catalog.load();
        Rig large = loaded(catalog, 1, 256 << 20);
        large.appendAll(Stream.generate(catalog::change).limit(1000).toList());
        assertSameAnswers(large, loaded(catalog, 8, 1 << 20), random, 150);
    }

    private static Rig loaded(NestedCatalog catalog, int shards, long bufferBytes) {
        Rig rig = new Rig(1, shards, 1, 1, shards);
        rig.tuning = new IndexerTuning(Duration.ofMinutes(5), bufferBytes, 1 << 20, 2, 1 << 20);
        rig.startAll().create("shop", NestedCatalog.PROPERTIES);
        rig.appendAll(catalog.upserts());
        rig.world.runFor(Duration.ofSeconds(40));
        rig.refresh("shop");
        return rig;
    }

    private static void assertSameAnswers(Rig one, Rig other, Random random, int count) {
        one.refresh("shop");
        NestedSearches searches = new NestedSearches(random);
        int withHits = 0;
        for (int i = 0; i < count; i++) {
            String search = searches.next();
            JsonNode expected = other.search("shop", search);
            JsonNode actual = one.search("shop", search);
            assertThat(actual.get("hits")).as(search).isEqualTo(expected.get("hits"));
            assertThat(actual.path("aggregations")).as(search).isEqualTo(expected.path("aggregations"));
            withHits += expected.at("/hits/hits").isEmpty() ? 0 : 1;
        }
        assertThat(withHits).isGreaterThan(count / 2);
    }

    @Test
    void someOfTheCatalogsPathsShareASpace() {
        assertThat(Stream.of(
                                "variants",
                                "variants.offers",
                                "string-facet",
                                "options",
                                "social.reviews",
                                "social.reviews.votes")
                        .map(ChildSpace::numberOf)
                        .distinct())
                .hasSizeBetween(2, 5);
    }
}
