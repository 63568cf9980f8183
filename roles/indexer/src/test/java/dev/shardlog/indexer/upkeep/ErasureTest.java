package dev.shardlog.indexer.upkeep;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static java.util.stream.Collectors.joining;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.IdleTimes;
import dev.shardlog.cluster.SegmentAges;
import dev.shardlog.indexer.MemoryFolders;
import dev.shardlog.indexer.Model;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.resources.IndexerTuning;
import dev.shardlog.indexer.snapshot.Snapshot;
import dev.shardlog.log.IdleTime;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.stream.IntStream;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** What is deleted or overwritten leaves the indexers' files and the snapshots, with no further write. */
@Tag("slow")
class ErasureTest {
    /** Each is alone under its first letter, and has no repeats, so that no compression hides it. */
    private static final String TEXT = "qzx7w3kj9v";

    private static final String TAG = "ymb5f8hg2p";
    private static final String KEPT = "jv4c6xq1zw";

    private static final String OAK = "{\"match\":{\"f0\":\"oak\"}}";

    private final Rig rig = new Rig(1, 1, 2);

    private void start() {
        rig.startAll().create("shop", Model.PROPERTIES);
        IntStream.range(0, 200).forEach(n -> rig.append(product("p" + n, "lamp " + n, "a")));
        rig.append(product("kept", KEPT, "a"));
    }

    private static Write product(String id, String title, String tag) {
        return Write.upsert("shop", id, "{\"title\":\"%s\",\"tags\":\"%s\"}".formatted(title, tag));
    }

    /** Counts the elapsed time, as a coordinator does. */
    private void idle(int minutes) {
        for (int minute = 0; minute < minutes; minute++) {
            rig.world.runFor(ElapsedTime.PERIOD);
            rig.commit(
                    new SegmentAges(rig.state, ElapsedTime.millis(rig.state) + ElapsedTime.PERIOD.toMillis()).commit());
        }
        rig.world.runFor(Duration.ofSeconds(30));
    }

    private List<String> holders(String word) throws IOException {
        List<String> found = new ArrayList<>();
        for (String indexer : rig.disks.keySet()) {
            for (Directory folder : rig.disks.get(indexer).folders.values()) {
                for (String name : folder.listAll()) {
                    try (IndexInput in = folder.openInput(name, IOContext.READONCE)) {
                        byte[] bytes = new byte[(int) in.length()];
                        in.readBytes(bytes, 0, bytes.length);
                        found.addAll(has(bytes, word) ? List.of(indexer) : List.of());
                    }
                }
            }
        }
        rig.bucket.objects().values().stream().filter(bytes -> has(bytes, word)).forEach(bytes -> found.add("bucket"));
        return found;
    }

    private static boolean has(byte[] bytes, String word) {
        return new String(bytes, ISO_8859_1).contains(word.substring(2));
    }

    @ParameterizedTest
    @ValueSource(strings = {"deleted", "overwritten", "patched", "dropped", "restarted", "apart"})
    void itLeavesAnIdleCluster(String how) throws IOException {
        if (how.equals("apart")) {
            rig.apart();
        }
        start();
        rig.create("other", Model.PROPERTIES);
        String json = "{\"title\":\"%s\",\"tags\":\"%s\"}".formatted(how.equals("patched") ? "oak" : TEXT, TAG);
        rig.appendAll(List.of(Write.upsert(how.equals("dropped") ? "other" : "shop", "doomed", json)));
        idle(2);
        assertThat(holders(TAG)).contains("indexer-1", "indexer-2", "bucket");

        switch (how) {
            case "overwritten" -> rig.appendAll(List.of(product("doomed", "oak", "b")));
            case "patched" -> rig.appendAll(List.of(Write.set("shop", "doomed", "{\"tags\":\"b\"}")));
            case "dropped" -> rig.await(rig.indexes.delete("other", false));
            default -> rig.appendAll(List.of(Write.delete("shop", "doomed")));
        }
        for (int step = 0; step < 3; step++) {
            if (how.equals("restarted")) {
                List.copyOf(rig.disks.keySet()).forEach(name -> rig.restart(name, rig.disks.get(name)));
            }
            idle(1);
        }

        assertThat(holders(TEXT)).isEmpty();
        assertThat(holders(TAG)).isEmpty();
        assertThat(holders(KEPT)).contains("indexer-1", "indexer-2", "bucket");
        List.copyOf(rig.disks.keySet()).forEach(name -> rig.restart(name, new MemoryFolders()));
        rig.awaitReady();
        assertThat(rig.count("shop", "{\"match\":{\"title\":\"lamp\"}}")).isEqualTo(200);
    }

    /** A merge has room for 600 fields. The secret shares a segment with a document of so many strings, each of which is two. */
    private void deleteBesideAWideDocument(int strings, Write... others) throws IOException {
        rig.tuning = new IndexerTuning(
                Duration.ofMillis(1500), 4 << 20, 1 << 20, 2, 1 << 20, 256 << 20, 6_000_000, 1 << 30, Long.MAX_VALUE);
        rig.startAll().create("shop", Model.PROPERTIES);
        // Once the fields are mapped, the two documents are applied together.
        rig.appendAll(List.of(wide("wide", strings, "elm")));
        rig.refresh("wide");
        rig.appendAll(List.of(product("doomed", TEXT, TAG), wide("wide", strings)));
        rig.refresh("wide");
        for (Write other : others) {
            rig.appendAll(List.of(other));
            rig.world.runFor(Duration.ofSeconds(10));
        }
        rig.appendAll(List.of(Write.delete("shop", "doomed")));
        assertThat(holders(TAG)).contains("indexer-1", "indexer-2");
    }

    private static Write wide(String index, int strings) {
        return wide(index, strings, "oak");
    }

    private static Write wide(String index, int strings, String word) {
        return Write.upsert(
                index,
                "a",
                IntStream.range(0, strings)
                        .mapToObj(n -> "\"f" + n + "\":\"" + word + "\"")
                        .collect(joining(",", "{", "}")));
    }

    private List<String> problems() {
        return rig.conditions.values().stream()
                .flatMap(condition -> condition.problems().stream())
                .toList();
    }

    @Test
    void itLeavesASegmentThatIsTooWideToMerge() throws IOException {
        deleteBesideAWideDocument(350);
        idle(3);

        assertThat(holders(TAG)).isEmpty();
        assertThat(rig.count("wide", OAK)).isOne();
        assertThat(problems()).isEmpty();
    }

    @Test
    void itLeavesAWideSegmentWhoseFieldsDoNotFitTwice() throws IOException {
        deleteBesideAWideDocument(350, wide("b", 250), wide("c", 250), wide("d", 200), wide("e", 100));
        idle(3);
        assertThat(holders(TAG)).as("while the wide index stays searchable").isNotEmpty();
        assertThat(rig.count("wide", OAK)).isOne();

        idle(3);
        assertThat(holders(TAG)).isEmpty();
        assertThat(rig.document("wide", "a")).isNotNull();
        rig.await(rig.indexes.delete("b", false));
        idle(1);
        assertThat(rig.count("wide", OAK)).isOne();
        assertThat(problems()).isEmpty();
    }

    @Test
    void theIdOfTheLastDeletionLeavesAnIdleShard() throws IOException {
        start();
        rig.append(product(TEXT, "oak", "a"));
        rig.appendAll(List.of(Write.delete("shop", TEXT)));
        recordIdleMinute(0);
        idle(4);
        assertThat(holders(TEXT)).as("the holders of the id").isEmpty();
    }

    @Test
    void theIdleTimeOfADeposedWriterErasesNothing() throws IOException {
        start();
        rig.append(product(TEXT, "oak", "a"));
        rig.appendAll(List.of(Write.delete("shop", TEXT)));
        recordIdleMinute(1);
        idle(4);
        assertThat(holders(TEXT)).contains("indexer-1", "indexer-2", "bucket");
    }

    /** As the shard's writer does. */
    private void recordIdleMinute(int epochsAgo) {
        long micros = TimeUnit.MICROSECONDS.convert(Limits.DELETION_MEMORY);
        IdleTime idle = new IdleTime(rig.log.getFirst().size(), rig.nowMicros, micros, rig.nowMicros + micros);
        int epoch = rig.state.shard(0).chain().epoch() - epochsAgo;
        rig.commit(IdleTimes.record(rig.state, List.of(new IdleTimes.OfShard(0, epoch, idle))));
    }

    @Test
    void onceAllIsErasedNothingIsWrittenAgain() {
        start();
        idle(1);
        rig.append(Write.delete("shop", "p1"));
        idle(3);
        long version = Snapshot.versionOf(rig.state, rig.state.layout().partitionOf(0));
        int files = rig.disks.get("indexer-1").contents.size();

        idle(4);
        assertThat(Snapshot.versionOf(rig.state, rig.state.layout().partitionOf(0)))
                .isEqualTo(version);
        assertThat(rig.disks.get("indexer-1").contents).hasSize(files);
    }
}
