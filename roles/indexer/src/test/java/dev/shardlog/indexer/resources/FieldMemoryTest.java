package dev.shardlog.indexer.resources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.LayoutCommand;
import dev.shardlog.cluster.Partition;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;

/** Lucene's heap grows with fields times segments, which an indexer keeps within its budget. */
@Tag("slow")
class FieldMemoryTest {
    private static final String ALL = "{\"match_all\":{}}";
    private static final String OAK = "{\"match\":{\"f0\":\"oak\"}}";

    /** Has room for {@link #MOST_FIELDS} in segments, and for a merge of 600. */
    private static final long LITTLE_BYTES = 6_000_000;

    private static final long MOST_FIELDS = 2_800;

    private long mostSeen;

    @Test
    void manyIndexesThatAreWrittenAtOnceAreCompactedToFit() {
        Rig rig = start(2, LITTLE_BYTES);
        for (int round = 0; round < 30; round++) {
            rig.appendAll(writes(0, 5, "id-" + round, 50));
            rig.refresh("t-0");
            rig.world.runFor(Duration.ofMillis(300));
            note(rig);
        }
        assertThat(mostSeen).isBetween(MOST_FIELDS / 2, MOST_FIELDS);
        assertThat(rig.count("t-*", ALL)).isEqualTo(150);
        assertThat(note(rig).problems()).isEmpty();
    }

    @Test
    void fieldsThatCannotFitWaitForALargerHeapAndHealthSaysSo() {
        Rig rig = start(1, LITTLE_BYTES);
        for (int index = 0; index < 40; index++) {
            rig.appendAll(writes(index, index + 1, "a", 50));
            rig.world.runFor(Duration.ofSeconds(2));
            note(rig);
        }
        assertThat(mostSeen).isBetween(MOST_FIELDS / 2, MOST_FIELDS);
        assertThat(note(rig).problems()).singleElement().asString().contains("waits for memory");
        assertThat(rig.document("t-39", "a")).isNotNull();

        rig.tuning = tuning(10 * LITTLE_BYTES);
        rig.restart("indexer-1", rig.disks.get("indexer-1"));
        rig.awaitReady();
        assertThat(rig.count("t-*", ALL)).isEqualTo(40);
        assertThat(note(rig).problems()).isEmpty();
    }

    @Test
    void deletingTheIndexesWhoseFieldsDoNotFitLetsTheOthersGoOn() {
        Rig rig = start(1, LITTLE_BYTES);
        rig.appendAll(writes(0, 1, "a", 1));
        rig.refresh("t-0");
        rig.appendAll(writes(1, 2, "a", 1000));
        rig.refresh("t-1");
        rig.appendAll(writes(2, 3, "a", 3000));
        rig.world.runUntil(
                Duration.ofMinutes(1), "a problem", () -> !note(rig).problems().isEmpty());

        rig.await(rig.indexes.delete("t-2", false));
        rig.appendAll(writes(0, 1, "b", 1));

        rig.world.runUntil(
                Duration.ofMinutes(1),
                "indexing to go on",
                () -> note(rig).problems().isEmpty());
        rig.refresh("t-0");
        assertThat(rig.count("t-0", ALL)).isEqualTo(2);
    }

    @Test
    void otherIndexesGoOnAndTheWideOneReturnsOnceThereIsRoom() {
        Rig rig = start(1, LITTLE_BYTES);
        rig.appendAll(writes(1, 2, "a", 1000));
        rig.refresh("t-1");
        rig.appendAll(writes(2, 3, "id-0", 450));
        // Far more than may be pending.
        String large = "{\"f0\":\"" + "oak ".repeat(4000) + "\"}";
        for (int n = 0; n < 800; n++) {
            rig.appendAll(List.of(Write.upsert("t-2", "id-" + n, large)));
        }
        rig.appendAll(List.of(Write.delete("t-2", "id-0"), Write.set("t-2", "id-1", "{\"price\":5}")));
        rig.appendAll(writes(0, 1, "a", 2));
        rig.world.runFor(Duration.ofSeconds(30));
        rig.appendAll(List.of(Write.set("t-2", "id-2", "{\"price\":5}")));
        rig.restart("indexer-1", rig.disks.get("indexer-1"));
        rig.awaitReady();

        assertThat(rig.count("t-0,t-1", OAK)).isEqualTo(2);
        assertThat(note(rig).problems()).singleElement().asString().contains("[t-2] cannot be searched");
        assertThatThrownBy(() -> rig.count("t-2", OAK)).hasMessageContaining("[t-2] waits for memory");
        assertThat(rig.document("t-2", "id-799")).isNotNull();

        rig.await(rig.indexes.delete("t-1", false));
        rig.world.runUntil(
                Duration.ofMinutes(1), "no problem", () -> note(rig).problems().isEmpty());
        assertThat(rig.count("t-2", OAK)).isEqualTo(799);
        assertThat(rig.count("t-2", "{\"term\":{\"price\":5}}")).isEqualTo(2);
    }

    @Test
    void sparseIndexesThatDoNotFitLeaveRoomForANarrowOne() {
        Rig rig = start(1, 2 * LITTLE_BYTES);
        rig.appendAll(writes(0, 1, "a", 11));
        rig.appendAll(writes(1, 2, "a", 2000));
        rig.refresh("t-1");
        for (int index = 2; index <= 6; index++) {
            String seller = "t-" + index;
            rig.appendAll(IntStream.range(0, 300)
                    .mapToObj(n -> Write.upsert(seller, "id-" + n, "{\"a" + n + "\":1.5}"))
                    .toList());
            rig.appendAll(IntStream.range(0, 200)
                    .mapToObj(n -> Write.upsert(seller, "word-" + n, "{\"w" + n + "\":\"x\"}"))
                    .toList());
            rig.world.runFor(Duration.ofSeconds(8));
        }
        rig.world.runFor(Duration.ofSeconds(20));
        assertThat(note(rig).problems()).singleElement().asString().contains("waits for memory");

        for (int n = 1; n <= 10; n++) {
            rig.appendAll(writes(0, 1, "new-" + n, 11));
            rig.refresh("t-0");
            assertThat(rig.count("t-0", OAK)).isEqualTo(1 + n);
        }
    }

    @Test
    void aSplitWhoseFieldsDoNotFitWaitsUntilThereIsRoom() {
        Rig rig = new Rig(1, 2, 1, 1, 1);
        rig.tuning = tuning(LITTLE_BYTES);
        rig.startAll().appendAll(writes(0, 1, "a", 1));
        rig.appendAll(writes(1, 2, "a", 1000));
        rig.refresh("t-1");
        rig.awaitCleanup();
        Layout split = rig.state.layout().resizedTo(2);
        rig.commit(new LayoutCommand.Rearrange(split.withNext(split.next().stream()
                .map(child -> new Partition(child.id(), child.shards(), List.of("indexer-1")))
                .toList())));

        rig.world.runFor(Duration.ofSeconds(30));

        assertThat(note(rig).waitingFor()).contains("waits for memory");
        assertThat(rig.count("t-*", OAK)).isEqualTo(2);
        rig.await(rig.indexes.delete("t-1", false));
        rig.awaitReady();
        assertThat(note(rig).copies()).hasSize(3);
    }

    @Test
    void aFollowerTakesNoMoreFieldsThanItsOwnHeapHolds() {
        Rig rig = new Rig(1, 1, 2);
        rig.tuning = tuning(1 << 30);
        rig.startAll();
        rig.world.runFor(Duration.ofSeconds(5));
        String follower =
                rig.conditions.get("indexer-1").figures().get("partitions_led") == 0 ? "indexer-1" : "indexer-2";
        rig.tuning = tuning(LITTLE_BYTES);
        rig.restart(follower, rig.disks.get(follower));
        rig.awaitReady();
        for (int index = 0; index < 80; index += 5) {
            rig.appendAll(writes(index, index + 5, "a", 50));
            rig.world.runFor(Duration.ofSeconds(2));
            assertThat(rig.conditions.get(follower).figures().get("segment_fields"))
                    .isLessThan(MOST_FIELDS * 3 / 2);
        }
        rig.world.runFor(Duration.ofSeconds(20));
        assertThat(rig.conditions.get(follower).figures().get("documents_taken"))
                .isPositive();
        assertThat(rig.conditions.get(follower).problems()).anyMatch(problem -> problem.contains("waits for memory"));
        assertThat(rig.count("t-*", ALL)).isEqualTo(80);
    }

    @Test
    void aFollowerLeavesASegmentThatDoesNotFitWithItsLeader() {
        Rig rig = new Rig(1, 1, 2);
        rig.tuning = tuning(1 << 30);
        rig.startAll();
        rig.world.runFor(Duration.ofSeconds(5));
        String follower =
                rig.conditions.get("indexer-1").figures().get("partitions_led") == 0 ? "indexer-1" : "indexer-2";
        rig.tuning = tuning(LITTLE_BYTES);
        rig.restart(follower, rig.disks.get(follower));
        rig.awaitReady();
        rig.world.runFor(Duration.ofSeconds(5));
        rig.appendAll(writes(0, 1, "a", 1000));
        rig.refresh("t-0");

        rig.appendAll(writes(1, 2, "a", 3000));

        assertThat(mostBytesHeld(rig, follower)).isLessThan(LITTLE_BYTES);
        assertThat(rig.conditions.get(follower).problems()).anyMatch(problem -> problem.contains("[t-1] cannot"));
        assertThat(rig.count("t-*", OAK)).isEqualTo(2);
    }

    @Test
    void theMergesOfAllPartitionsShareTheRoomThatIsKeptForOne() {
        Rig rig = new Rig(1, 4, 1, 1, 4);
        rig.tuning = tuning(LITTLE_BYTES);
        rig.startAll().slowWorkers.put("indexer-1", "merge");
        long most = 0;
        for (int round = 0; round < 4; round++) {
            for (int shard = 0; shard < 4; shard++) {
                rig.appendAll(writes(0, 1, idIn(shard, round), 150));
            }
            most = Math.max(most, mostBytesHeld(rig, "indexer-1", Duration.ofSeconds(round < 3 ? 1 : 20)));
        }

        assertThat(most).isBetween(LITTLE_BYTES / 2, LITTLE_BYTES * 9 / 8);
        rig.refresh("t-0");
        assertThat(rig.count("t-0", OAK)).isEqualTo(16);
    }

    private static String idIn(int shard, int round) {
        return IntStream.iterate(0, n -> n + 1)
                .mapToObj(n -> round + "-" + n)
                .filter(id -> Write.shardOf("t-0", id, 4) == shard)
                .findFirst()
                .orElseThrow();
    }

    @Test
    void aRestartWithASmallerHeapSetsAsideWhatNoLongerFits() {
        Rig rig = new Rig(1, 2, 1, 1, 2);
        rig.tuning = tuning(1 << 30);
        rig.startAll();
        createWidest(rig, "t-1");
        rig.appendAll(List.of(
                writes(1, 2, "id-0", 1000).getFirst(), writes(1, 2, "id-5", 1).getFirst()));
        for (int n = 0; n < 6; n++) {
            rig.appendAll(writes(0, 1, "id-" + n, 5));
            rig.appendAll(List.of(Write.set("t-0", "id-" + n, "{\"price\":1}")));
        }
        rig.refresh("t-*");
        rig.appendAll(List.of(Write.set("t-0", "id-0", "{\"price\":2}"), Write.delete("t-0", "id-1")));
        rig.awaitCleanup();

        rig.tuning = tuning(LITTLE_BYTES);
        rig.restart("indexer-1", rig.disks.get("indexer-1"));

        assertThat(mostBytesHeld(rig, "indexer-1")).isLessThan(LITTLE_BYTES);
        assertThat(note(rig).problems()).isNotEmpty().allMatch(problem -> problem.contains("[t-1] cannot be searched"));
        assertThat(rig.count("t-0", OAK)).isEqualTo(5);
        assertThat(rig.count("t-0", "{\"term\":{\"price\":2}}")).isOne();
        assertThat(rig.document("t-1", "id-0")).isNotNull();

        rig.appendAll(List.of(Write.delete("t-1", "id-5")));
        rig.awaitCleanup();
        rig.tuning = tuning(1 << 30);
        rig.restart("indexer-1", rig.disks.get("indexer-1"));
        rig.awaitReady();
        rig.world.runUntil(
                Duration.ofMinutes(1), "no problem", () -> note(rig).problems().isEmpty());
        assertThat(rig.count("t-1", OAK)).isOne();
    }

    @Test
    void mappingsTakeOfTheRoomForFields() {
        FieldMemory fields = new FieldMemory(LITTLE_BYTES);
        fields.noteMetadata(10_000);
        assertThat(fields.freeFields()).isEqualTo(MOST_FIELDS);

        fields.noteMetadata(100_000);
        assertThat(fields.freeFields()).isEqualTo(MOST_FIELDS / 2);
    }

    @Test
    void aRestartWithTheSameHeapSetsNothingMoreAside() {
        Rig rig = start(1, LITTLE_BYTES);
        for (int index = 0; index < 22; index++) {
            rig.appendAll(writes(index, index + 1, "a", 50));
            rig.world.runFor(Duration.ofSeconds(2));
        }
        String unused = IntStream.range(0, 1000)
                .mapToObj(n -> "\"f" + n + "\":{\"type\":\"long\"}")
                .collect(Collectors.joining(",", "{", "}"));
        for (int index = 0; index < 16; index++) {
            rig.create("empty-" + index, unused);
        }
        rig.awaitCleanup();
        assertThat(note(rig).problems()).isEmpty();

        rig.restart("indexer-1", rig.disks.get("indexer-1"));
        rig.world.runFor(Duration.ofMinutes(1));

        assertThat(note(rig).problems()).as("what waits after the restart").isEmpty();
    }

    @Test
    void aDocumentThatIsTooWideForTheHeapIsSetAside() {
        Rig rig = start(1, LITTLE_BYTES);
        createWidest(rig, "t-0");

        rig.appendAll(writes(0, 1, "a", 1000));

        assertThat(mostBytesHeld(rig, "indexer-1")).isLessThan(LITTLE_BYTES);
        assertThat(rig.document("t-0", "a")).isNotNull();
    }

    /** Its 1,000 strings are 9,000 Lucene fields. */
    private static void createWidest(Rig rig, String index) {
        String ways = IntStream.range(0, 8)
                .mapToObj(n -> "\"k" + n + "\":{\"type\":\"keyword\"}")
                .collect(Collectors.joining(","));
        rig.create(
                index,
                IntStream.range(0, 1000)
                        .mapToObj(n -> "\"f" + n + "\":{\"type\":\"keyword\",\"fields\":{" + ways + "}}")
                        .collect(Collectors.joining(",", "{", "}")));
    }

    private static long mostBytesHeld(Rig rig, String indexer) {
        return mostBytesHeld(rig, indexer, Duration.ofSeconds(15));
    }

    /** By segments and jobs, as the pool counts them. */
    private static long mostBytesHeld(Rig rig, String indexer, Duration during) {
        IndexerTuning tuning = rig.tuning;
        long floors = tuning.bufferBytes() / 4 + tuning.cacheBytes() / 16 + tuning.searchBytes() / 8;
        long most = 0;
        for (long millis = 0; millis < during.toMillis(); millis += 50) {
            rig.world.runFor(Duration.ofMillis(50));
            most = Math.max(
                    most,
                    tuning.poolBytes()
                            - floors
                            - rig.indexers.get(indexer).heap().freeBytes());
        }
        return most;
    }

    @Test
    void aBatchEndsWhenItHasManyFieldsHoweverFewBytes() {
        Rig rig = start(1, 100_000_000);
        rig.appendAll(writes(0, 100, "a", 300));
        rig.world.runUntil(
                Duration.ofMinutes(1), "a problem", () -> !note(rig).problems().isEmpty());
        assertThat(mostSeen).isBetween(20_000L, 47_000L);
    }

    @Test
    void theFieldsOfDeletedIndexesAreForgotten() {
        Rig rig = start(1, 1 << 30);
        for (int night = 0; night < 14; night++) {
            rig.appendAll(List.of(Write.upsert("kept", "a" + night, "{}")));
            rig.refresh("kept");
            rig.appendAll(writes(0, 1, "a", 5_000));
            rig.refresh("t-0");
            rig.await(rig.indexes.delete("t-0", false));
            rig.world.runFor(Duration.ofSeconds(6));
            assertThat(note(rig).figures().get("segment_fields")).isLessThan(100);
        }
        assertThat(rig.count("kept", ALL)).isEqualTo(14);
    }

    private Condition note(Rig rig) {
        Condition condition = rig.conditions.get("indexer-1");
        mostSeen = Math.max(mostSeen, condition.figures().get("segment_fields"));
        return condition;
    }

    private static Rig start(int shards, long fieldBytes) {
        Rig rig = new Rig(1, shards, 1);
        rig.tuning = tuning(fieldBytes);
        return rig.startAll();
    }

    private static IndexerTuning tuning(long fieldBytes) {
        return new IndexerTuning(
                Duration.ofMillis(1500), 4 << 20, 1 << 20, 2, 1 << 20, 256 << 20, fieldBytes, 1 << 30, Long.MAX_VALUE);
    }

    /** Each string is two Lucene fields. */
    private static List<Write> writes(int fromIndex, int toIndex, String id, int strings) {
        String document = IntStream.range(0, strings)
                .mapToObj(n -> "\"f" + n + "\":\"oak\"")
                .collect(Collectors.joining(",", "{", "}"));
        return IntStream.range(fromIndex, toIndex)
                .mapToObj(n -> Write.upsert("t-" + n, id, document))
                .toList();
    }
}
