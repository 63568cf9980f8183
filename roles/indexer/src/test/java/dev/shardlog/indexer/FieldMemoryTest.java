package dev.shardlog.indexer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.LayoutCommand;
import dev.shardlog.cluster.Partition;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Condition;
import java.time.Duration;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

/** Lucene's heap grows with fields times segments, which an indexer keeps within its budget. */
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
