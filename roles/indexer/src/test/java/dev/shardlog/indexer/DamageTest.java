package dev.shardlog.indexer;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.testkit.SimBucket;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexFileNames;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Flips bits in the files of running indexers. No answer may change, and no request may fail for good. */
class DamageTest {
    private static final List<String> KINDS = List.of(
            "doc",
            "dvd",
            "dvm",
            "dvp",
            "dvs",
            "fdm",
            "fdt",
            "fdx",
            "fnm",
            "kdd",
            "kdi",
            "kdm",
            "liv",
            "nvd",
            "nvm",
            "pos",
            "psm",
            "segments",
            "si",
            "tim",
            "tip",
            "tmd");
    private static final List<String> SEARCHES = List.of(
            "{\"size\":100,\"query\":{\"match\":{\"title\":\"red steel kettle oak lamp café\"}}}",
            "{\"size\":100,\"query\":{\"match_phrase\":{\"title\":\"red oak\"}}}",
            "{\"size\":100,\"query\":{\"range\":{\"stock\":{\"gte\":3,\"lt\":15}}},\"sort\":[\"price\"]}",
            "{\"size\":0,\"aggs\":{\"t\":{\"terms\":{\"field\":\"tags\"},\"aggs\":{\"w\":{\"stats\":{\"field\":\"size.w\"}}}}}}");
    private static final int ROUNDS = Integer.getInteger("shardlog.flips", 12);
    private static final int IDS = 80;

    static Stream<String> kinds() {
        return KINDS.stream();
    }

    @Test
    void noKindOfFileIsLeftOut() throws IOException {
        Rig rig = started(1);
        Set<String> found = new TreeSet<>();
        for (String name : rig.disks.get("indexer-1").open(0).listAll()) {
            found.add(kindOf(name));
        }
        assertThat(found).containsExactlyElementsOf(KINDS);
    }

    /** Both replicas are harmed, so whichever is asked has damaged files. */
    @ParameterizedTest
    @MethodSource("kinds")
    void aFlippedBitChangesNoAnswer(String kind) {
        Rig rig = started(KINDS.indexOf(kind));
        for (int round = 0; round < ROUNDS; round++) {
            rig.refresh("shop");
            List<String> before = answers(rig);
            rig.disks.values().forEach(disk -> flipOneBitOfEach(disk, kind, rig.world.random()));
            if (round % 2 == 0) {
                assertThat(answers(rig)).isEqualTo(before);
            }
            write(rig);
            rig.assertAgreesWithModel("shop");
            rig.awaitCleanup();
            rig.awaitReady();
        }
    }

    @Test
    void theSoundReplicaAnswersWhileTheDamagedOneIsRebuilt() {
        Rig rig = started(1);
        List<String> before = answers(rig);
        for (String harmed : List.of("indexer-1", "indexer-2")) {
            flipOneBitOfEach(rig.disks.get(harmed), "dvd", rig.world.random());
            SimBucket.Rule noRebuild = rig.bucket.hold(call -> call.verb() == SimBucket.Verb.GET);
            assertThat(answers(rig)).isEqualTo(before);
            rig.world.runUntil(Duration.ofSeconds(30), "a rebuild to start", () -> noRebuild.hits() > 0);
            assertThat(answers(rig)).isEqualTo(before);
            noRebuild.lift();
            rig.awaitReady();
        }
        rig.assertAgreesWithModel("shop");
    }

    private static Rig started(long seed) {
        Rig rig = new Rig(seed, 1, 2);
        // With no cache, every read meets the damage.
        rig.tuning = new IndexerTuning(Duration.ofMillis(500), 1 << 20, 0, 2, 4096);
        rig.startAll().create("shop", Model.PROPERTIES);
        for (int segment = 0; segment < 2; segment++) {
            write(rig);
            rig.awaitCleanup();
        }
        return rig;
    }

    private static void write(Rig rig) {
        for (int i = 0; i < 100; i++) {
            rig.append(Model.randomWrite("shop", rig.world.random(), IDS));
        }
    }

    /** Without the scores and the order of ties, which depend on how a replica has merged. */
    private static List<String> answers(Rig rig) {
        List<String> answers = new ArrayList<>();
        for (String search : SEARCHES) {
            JsonNode reply = rig.search("shop", search);
            answers.add(reply.at("/hits/total") + " " + reply.path("aggregations"));
            reply.at("/hits/hits")
                    .valueStream()
                    .map(hit -> ((ObjectNode) hit).without("_score").toString())
                    .sorted()
                    .forEach(answers::add);
        }
        rig.model.everWritten.forEach(id -> answers.add(rig.get("shop", id).toString()));
        return answers;
    }

    private static void flipOneBitOfEach(MemoryFolders disk, String kind, RandomGenerator random) {
        disk.contents.forEach((name, bytes) -> {
            if (kindOf(name).equals(kind)) {
                bytes[random.nextInt(bytes.length)] ^= (byte) (1 << random.nextInt(Byte.SIZE));
            }
        });
    }

    private static String kindOf(String name) {
        return name.contains(IndexFileNames.SEGMENTS) ? IndexFileNames.SEGMENTS : IndexFileNames.getExtension(name);
    }
}
