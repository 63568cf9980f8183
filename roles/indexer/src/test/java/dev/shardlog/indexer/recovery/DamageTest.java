package dev.shardlog.indexer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Model;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.protocol.Write;
import dev.shardlog.testkit.SimBucket;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.apache.lucene.index.IndexFileNames;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.FilterDirectory;
import org.apache.lucene.store.FilterIndexInput;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.apache.lucene.store.Lock;
import org.apache.lucene.store.LockFactory;
import org.apache.lucene.store.SingleInstanceLockFactory;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.MethodSource;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Flips bits in the files of running indexers. No answer may change, and no request may fail for good. */
class DamageTest {
    private static final List<String> KINDS = List.of("cfe", "cfs", "changes", "checkpoint", "docs", "segments", "si");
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
            flipOneBitOfEach(rig.disks.get(harmed), "docs", rig.world.random());
            SimBucket.Rule noRebuild = rig.bucket.hold(call -> call.verb() == SimBucket.Verb.GET);
            assertThat(answers(rig)).isEqualTo(before);
            rig.world.runUntil(Duration.ofSeconds(30), "a rebuild to start", () -> noRebuild.hits() > 0);
            assertThat(answers(rig)).isEqualTo(before);
            noRebuild.lift();
            rig.awaitReady();
        }
        rig.assertAgreesWithModel("shop");
    }

    /** Each start has one read go wrong, a later one each time, until a start needs no more reads than that. */
    @Test
    void aReadThatGoesWrongWhileOpeningOnlyDelaysIt() {
        Rig rig = started(1);
        AtomicInteger soundReads = new AtomicInteger(-1);
        for (int bad = 0; soundReads.get() < 0; bad++) {
            Directory sound =
                    rig.disks.get("indexer-1").copy(rig.world.random(), 0).open(0);
            MemoryFolders disk = new MemoryFolders();
            disk.folders.put(0, misreading(sound, soundReads));
            soundReads.set(bad);
            MemoryFolders before = rig.disks.get("indexer-1");
            rig.restart("indexer-1", disk);
            rig.awaitReady();
            rig.disks.put("indexer-1", before);
        }
        soundReads.set(-1);
        rig.assertAgreesWithModel("shop");
    }

    /** Flips a bit in the read that finds the count at 0. It has a real lock, which a writer left open would keep. */
    private static Directory misreading(Directory sound, AtomicInteger soundReads) {
        class Input extends FilterIndexInput {
            Input(IndexInput in) {
                super("misread", in);
            }

            @Override
            public void readBytes(byte[] into, int offset, int count, boolean buffered) throws IOException {
                in.readBytes(into, offset, count);
                into[offset] ^= (byte) (soundReads.getAndDecrement() == 0 ? 1 : 0);
            }

            @Override
            public Input clone() {
                return new Input(in.clone());
            }
        }
        LockFactory locks = new SingleInstanceLockFactory();
        return new FilterDirectory(sound) {
            @Override
            public IndexInput openInput(String name, IOContext context) throws IOException {
                return new Input(super.openInput(name, context));
            }

            @Override
            public Lock obtainLock(String name) throws IOException {
                return locks.obtainLock(this, name);
            }
        };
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
        // One changed document is too few for a merge, so its row stays in a file of changes.
        rig.append(Write.add("shop", rig.model.documents.keySet().iterator().next(), "{\"stock\":1}"));
        rig.awaitCleanup();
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
        return Stream.of("changes", "checkpoint", IndexFileNames.SEGMENTS)
                .filter(name::contains)
                .findFirst()
                .orElseGet(() -> name.substring(name.lastIndexOf('.') + 1));
    }
}
