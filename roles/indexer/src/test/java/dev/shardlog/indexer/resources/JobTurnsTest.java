package dev.shardlog.indexer.resources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.PageCache;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.SegmentJob;
import dev.shardlog.index.store.StoreOptions;
import dev.shardlog.indexer.apply.RecentSources;
import dev.shardlog.runtime.MemoryQueue;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import org.apache.lucene.store.ByteBuffersDirectory;
import org.junit.jupiter.api.Test;

/** Of refreshes and merges, only one large job at a time may overdraw the pool. */
class JobTurnsTest {
    private static final long HEAP = 256 << 20;
    private static final SegmentJob LARGE = jobOf(20 << 20);
    private static final SegmentJob SMALL = jobOf(1 << 20);

    private final List<String> started = new ArrayList<>();
    private final World world = new World(1);
    private final SimNode node = world.start("indexer-1");
    private final IndexerMemory memory;
    private final IndexerMemory.Part one;
    private final IndexerMemory.Part other;

    JobTurnsTest() throws IOException {
        IndexerTuning tuning = IndexerTuning.forMachine(HEAP, HEAP, 4);
        memory = new IndexerMemory(
                node, tuning, new FieldMemory(tuning.fieldBytes()), new RecentSources(node, tuning.bufferBytes()));
        one = memory.partOf(emptyStore(), tuning.bufferBytes() / 2);
        other = memory.partOf(emptyStore(), tuning.bufferBytes() / 2);
        memory.pool().share(0).hold(memory.pool().freeBytes());
    }

    @Test
    void cachesDivideOneShareByWeightAndShrinkTogether() {
        IndexerTuning tuning = IndexerTuning.forMachine(HEAP, HEAP, 4);
        IndexerMemory idle = new IndexerMemory(
                node, tuning, new FieldMemory(tuning.fieldBytes()), new RecentSources(node, tuning.bufferBytes()));
        long[] budgets = new long[2];
        idle.lendTo(1, bytes -> budgets[0] = bytes);
        idle.lendTo(3, bytes -> budgets[1] = bytes);
        assertThat(budgets).containsExactly(HEAP / 16, 3 * HEAP / 16);

        idle.pool().share(0).hold(HEAP);
        assertThat(budgets).containsExactly(HEAP / 256, 3 * HEAP / 256);
    }

    @Test
    void largeJobsInAFullPoolRunOneAtATimeAndMergesGoFirst() {
        one.awaitTurn(List.of(LARGE), () -> started.add("refresh"));
        other.awaitTurn(List.of(LARGE), () -> started.add("other refresh"));
        one.awaitMerge(LARGE, () -> started.add("merge"));
        other.awaitMerge(LARGE, () -> started.add("other merge"));
        assertThat(started).containsExactly("refresh");

        one.endBatch();
        assertThat(started).containsExactly("refresh", "merge");
        one.endMerge(LARGE);
        assertThat(started).containsExactly("refresh", "merge", "other merge");
        other.endMerge(LARGE);
        assertThat(started).containsExactly("refresh", "merge", "other merge", "other refresh");
    }

    @Test
    void mergesThatTakeLittleHeapHoldUpNeitherEachOtherNorARefresh() {
        one.awaitMerge(SMALL, () -> started.add("merge"));
        other.awaitMerge(SMALL, () -> started.add("other merge"));
        one.awaitTurn(List.of(LARGE), () -> started.add("refresh"));

        assertThat(started).containsExactly("merge", "other merge", "refresh");
    }

    @Test
    void aLargeJobAndALargeRequestDoNotBothOverdrawThePool() {
        MemoryQueue bulks = new MemoryQueue(node, 1 << 20, memory.pool());
        MemoryQueue.Grant bulk = world.await(bulks.take(32 << 20));

        one.awaitMerge(LARGE, () -> started.add("merge"));
        assertThat(started).isEmpty();
        bulk.release();
        assertThatThrownBy(() -> world.await(bulks.take(32 << 20))).hasMessageContaining("no room");
        memory.balance();
        assertThat(started).containsExactly("merge");

        one.endMerge(LARGE);
        assertThat(bulks.tryTake(32 << 20)).isNotNull();
    }

    @Test
    void requestsOfAllKindsShareOneOverdraft() {
        MemoryQueue bulks = new MemoryQueue(node, 1 << 20, memory.pool());
        MemoryQueue.Grant bulk = world.await(bulks.take(32 << 20));
        List<MemoryQueue> others = List.of(memory.packs(), memory.replayedReads(), memory.replayedSlices());

        assertThat(others).allMatch(queue -> queue.tryTake(8 << 20) == null);
        bulk.release();
        assertThat(others).allMatch(queue -> queue.tryTake(8 << 20) != null);
    }

    private static SegmentJob jobOf(long heapBytes) {
        return new SegmentJob(0, heapBytes, Map.of(), aside -> {
            throw new AssertionError("it is only counted");
        });
    }

    private static IndexStore emptyStore() throws IOException {
        return IndexStore.open(
                new CheckedFolder(new ByteBuffersDirectory(), new PageCache(1 << 20)),
                new StoreOptions("test", List.of(0), scope -> null, 1, 1 << 20, 1 << 20, 1000, 100));
    }
}
