package dev.shardlog.indexer.apply;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIOException;

import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.Drops;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.Rig;
import dev.shardlog.indexer.Stores;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.segments.Frontier;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.Write;
import java.io.IOException;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

/** What documents of a shard share, and so no write may overtake. */
class OvertakingLimitsTest {
    private static final int MOST_DOCUMENTS = 20;
    private static final Write WAITING = Write.upsert("events", "1", "{\"new\":1}");

    private final Rig rig = new Rig(1, 1, 1).startAll();
    private final IndexStore store;
    private final Applier applier;

    OvertakingLimitsTest() throws IOException {
        rig.create("events", "{}");
        rig.create("shop", "{}");
        store = Stores.open(rig, new ByteBuffersDirectory(), MOST_DOCUMENTS);
        applier = new Applier(rig.state.layout().partitions().getFirst(), store, new Mappings());
        applier.limitMemory(0, 1 << 20);
    }

    private Applier.Progress apply(boolean overtaking, LogSource.Slice slice) throws IOException {
        return applier.overtaking(overtaking)
                .apply(rig.state, List.of(new Applier.Work(0, slice, Long.MAX_VALUE)), !overtaking);
    }

    private static LogSource.Slice sliceOf(List<Write> writes) {
        return new LogSource.Slice(
                writes.size(),
                () -> IntStream.range(0, writes.size())
                        .mapToObj(position -> new LogRecord(position, 0, writes.get(position)))
                        .toList());
    }

    private void overtakeAndCatchUp(List<Write> writes) throws IOException {
        assertThat(apply(true, sliceOf(writes)).standing().frontier().applied()[0])
                .isGreaterThan(1);
        rig.commit(apply(false, sliceOf(writes)).proposal());
        assertThat(apply(false, sliceOf(writes)).positions()).containsExactly(writes.size());
    }

    @Test
    void aSkippedWriteKeepsItsPlaceInAShardThatFillsUp() throws IOException {
        overtakeAndCatchUp(Stream.concat(
                        Stream.of(WAITING),
                        IntStream.rangeClosed(1, MOST_DOCUMENTS).mapToObj(n -> Write.upsert("shop", "id-" + n, "{}")))
                .toList());

        assertThat(store.documents().find("events", "1")).isNotNull();
        assertThat(store.documents().find("shop", "id-" + MOST_DOCUMENTS)).isNull();
    }

    @Test
    void aDropTakesWhatCameBeforeItAndNothingElse() throws IOException {
        rig.await(rig.indexes.delete("shop", false));
        rig.create("shop", "{}");

        overtakeAndCatchUp(List.of(
                WAITING,
                Write.upsert("shop", "before", "{}"),
                Write.set("shop", "rejected", "{}"),
                Drops.of("shop", 0, 1).getFirst(),
                Write.upsert("shop", "after", "{}")));

        assertThat(store.documents().find("shop", "before")).isNull();
        assertThat(store.documents().find("shop#1", "after")).isNotNull();
        assertThat(applier.rejections(0, 0).count(0, null)).isZero();
    }

    @Test
    void aDropOvertakesOnlyTheWritesOfOtherIndexes() throws IOException {
        rig.await(rig.indexes.delete("shop,events", false));
        rig.create("shop", "{}");
        rig.create("other", "{}");
        List<Write> writes = List.of(
                Write.upsert("other", "1", "{\"new\":1}"),
                Drops.of("shop", 0, 1).getFirst(),
                Write.upsert("shop", "after", "{}"),
                Write.upsert("shop", "waits", "{\"new\":1}"),
                Drops.of("shop", 1, 1).getFirst());

        Frontier frontier = apply(true, sliceOf(writes)).standing().frontier();
        assertThat(store.documents().find("shop#1", "after")).isNotNull();
        assertThat(frontier.appliedOf("shop"::equals)).containsExactly(3);
        assertThat(frontier.appliedOf("events"::equals)).containsExactly(5);
        assertThat(frontier.appliedOf(any -> true)).containsExactly(0);
    }

    @Test
    void aGapBeyondASkippedWriteIsCrossedInItsTurn() throws IOException {
        LogSource.Slice writes = sliceOf(List.of(WAITING, Write.upsert("shop", "early", "{}")));
        LogSource.Slice gap = new LogSource.Slice(100, List::of, 0, 0, true);
        apply(true, writes);
        assertThat(apply(true, gap).standing().frontier().applied()).containsExactly(2);

        rig.commit(apply(false, writes).proposal());
        apply(false, writes);
        assertThat(apply(false, gap).positions()).containsExactly(100);
        assertThat(store.documents().find("events", "1")).isNotNull();
    }

    @Test
    void aReplicaThatHasAppliedAWriteOfAGapDoesNotCrossIt() throws IOException {
        apply(true, sliceOf(List.of(WAITING, Write.upsert("shop", "lost", "{}"))));

        assertThatIOException()
                .isThrownBy(() -> apply(false, new LogSource.Slice(100, List::of, 0, 0, true)))
                .withMessageContaining("before their turn");
    }
}
