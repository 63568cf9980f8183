package dev.shardlog.indexer.resources;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.assertj.core.api.Assertions.catchThrowable;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.mapping.Capacity;
import dev.shardlog.documents.mapping.MappingRooms;
import dev.shardlog.indexer.Rig;
import dev.shardlog.protocol.Write;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.testkit.KnownBug;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** An indexer's budgets share one pool, which is less than its heap. */
class IndexerMemoryTest {
    private static final long HEAP = 24 << 20;
    private static final int PRODUCTS = 6_000;
    private static final String ALL = "{\"match_all\":{}}";

    private Rig rig;
    private HeapPool pool;
    private long mostHeld;

    IndexerMemoryTest() {
        start(1);
    }

    private void start(long seed) {
        rig = new Rig(seed, 2, 1, 1, 2);
        rig.tuning = IndexerTuning.forMachine(HEAP, HEAP, 4);
        pool = rig.startAll().indexers.get("indexer-1").heap();
        rig.create(
                "shop",
                "{\"price\":{\"type\":\"long\"},\"fits\":{\"type\":\"keyword\"},\"about\":{\"type\":\"text\"}}");
    }

    /** Whatever else it holds waits, is refused, or is indexed again while the pool is full. */
    @Test
    void whatCannotGiveWayAddsUpToLessThanTheHeap() {
        IndexerTuning tuning = rig.tuning;
        long floors = tuning.poolBytes() - pool.freeBytes();
        long pagesOutcomesAndSources = tuning.bufferBytes() * (3 + 2 + 4) / 4;

        assertThat(floors + tuning.fieldBytes() + tuning.changedBytes() / 16 + pagesOutcomesAndSources)
                .as("the budgets together")
                .isLessThan(HEAP);
        assertThat(tuning.poolBytes()).isLessThanOrEqualTo(HEAP * 2 / 3);
    }

    /** The serial collector's old generation is two thirds of the heap. With more than that live, it does little but collect. */
    @Test
    void aFullPoolAndAnIdleNodeFitTheOldGenerationOfASmallHeap() {
        long heap = 256 << 20;
        long measuredIdleBytes = 21 << 20;

        assertThat(IndexerTuning.forMachine(heap, heap, 4).poolBytes() + measuredIdleBytes)
                .isLessThanOrEqualTo(heap * 2 / 3);
    }

    /**
     * Fields alone may need three quarters of the heap, so the other limits fall as the pool fills. They are added up where they have
     * fallen furthest, and where requests still have the most.
     */
    @ParameterizedTest
    @ValueSource(longs = {247, 256, 371, 512, 1024, 4096, 6144, 65_536})
    void anIndexersLimitsAddUpToLessThanItsHeap(long mebibytes) {
        long heap = mebibytes << 20;
        IndexerTuning tuning = IndexerTuning.forMachine(heap, heap, 4);
        HeapPool shared = new HeapPool(tuning.poolBytes());
        long pagesOutcomesChangesAndSkipped = tuning.bufferBytes() * (3 + 2 + 2 + 2) / 4;
        long unasked = new HeapPlan(heap).idleBytes() + pagesOutcomesChangesAndSkipped;
        long connections = Math.max(48 << 20, heap / 8) / 8;
        long floors = tuning.bufferBytes() / 4 + tuning.cacheBytes() / 16 + tuning.changedBytes() / 16 + connections;

        assertThat(unasked + floors + shared.keptForRequestsBytes() + new FieldMemory(tuning.fieldBytes()).mostBytes())
                .as("the limits beside the most fields")
                .isLessThan(heap);
        assertThat(unasked + tuning.poolBytes() + shared.brimBytes())
                .as("the limits beside the most requests")
                .isLessThan(heap);
    }

    /** The pool goes by estimates, and a merge that has waited may overdraw it, so only this would bound every load. */
    @Test
    @KnownBug(id = "crash-4", failsWith = "the limits together")
    void anIndexersLargestLimitsAddUpToLessThanItsHeap() {
        long heap = 1L << 30;
        IndexerTuning tuning = IndexerTuning.forMachine(heap, heap * 2 / 3, 4);
        assertThat(3 * tuning.bufferBytes()
                        + tuning.cacheBytes()
                        + tuning.searchBytes()
                        + tuning.fieldBytes()
                        + tuning.changedBytes())
                .as("the limits together")
                .isLessThan(heap);
    }

    @ParameterizedTest
    @ValueSource(longs = {247, 256, 512, 1024})
    void theMostMappingsFitASmallHeapBesideItsFields(long mebibytes) {
        long heap = mebibytes << 20;
        HeapPlan.Indexer plan = new HeapPlan.Indexer(new HeapPlan(heap), heap);
        FieldMemory fields =
                new FieldMemory(IndexerTuning.forMachine(heap, heap, 4).fieldBytes());
        rig.commit(
                MappingRooms.announce(rig.state, "indexer-1", plan.mostValues()).orElseThrow());
        long mostMapped = Capacity.of(rig.state).mostFields();

        assertThat(plan.common().idleBytes() + 1_500 * fields.freeFields() + 400L * mostMapped)
                .as("the most mappings beside full segments")
                .isLessThan(heap);
        assertThat(mostMapped).as("the limit keeps no field with values out").isGreaterThan(fields.freeFields());
    }

    /** Of the heaps that start beside the most mappings, even the least holds them beside full segments. */
    @Test
    void aHeapThatIsTooSmallForTheMappingsRefusesToStartAndNamesOneThatFits() {
        Map<String, byte[]> fields = new HashMap<>();
        IntStream.range(0, Capacity.MAX_FIELDS).forEach(n -> fields.put("field-" + n, new byte[0]));
        ClusterState full = rig.state.apply(new Command.Put(Map.of(), fields, List.of()));
        HeapPlan.Pooled small = new HeapPlan.Indexer(new HeapPlan(256 << 20), 256 << 20);
        long named = small.leastHeapFor(MappingRooms.neededIn(full));

        MappingRooms.requireRoom(rig.state, "indexer-1", small);
        assertThatThrownBy(() -> MappingRooms.requireRoom(full, "indexer-1", small))
                .hasMessageContaining("its heap is 256 MiB")
                .hasMessageContaining("at least " + (named >> 20) + " MiB");
        MappingRooms.requireRoom(full, "indexer-1", small.withHeap(named));

        for (long heap = 256 << 20; heap <= named; heap += 8 << 20) {
            HeapPlan.Pooled plan = small.withHeap(heap);
            if (catchThrowable(() -> MappingRooms.requireRoom(full, "indexer-1", plan)) == null) {
                FieldMemory memory =
                        new FieldMemory(IndexerTuning.forMachine(heap, heap, 4).fieldBytes());
                assertThat(plan.common().idleBytes() + 1_500 * memory.freeFields() + 400L * Capacity.MAX_FIELDS)
                        .as("the mappings of larger heaps beside full segments")
                        .isLessThan(heap);
            }
        }
    }

    @Tag("slow")
    @ParameterizedTest
    @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15, 16, 17, 18, 19, 20, 21, 22, 23, 24})
    void everyKindOfLoadAtOnceFitsTheHeapAndGetsDone(long seed) {
        start(seed);
        String fits = "{\"price\":1,\"fits\":\"" + "x".repeat(1500) + "\"}";
        write(PRODUCTS, n -> Write.upsert("shop", "id-" + n, fits));
        write(PRODUCTS, n -> Write.set("shop", "id-" + n, "{\"price\":2}"));
        runUntilApplied();
        String wide = IntStream.range(0, 50)
                .mapToObj(n -> "\"f" + n + "\":\"oak\"")
                .collect(Collectors.joining(",", "{", "}"));
        String text = "{\"about\":\"" + "1 ".repeat(2000) + "\"}";
        write(60, n -> Write.upsert("wide-" + n, "a", wide));
        runUntilApplied();
        rig.slowWorkers.put("indexer-1", "invert");
        write(1200, n -> Write.upsert("shop", "text-" + n, text));
        write(PRODUCTS, n -> Write.set("shop", "id-" + n, "{\"price\":3}"));
        runUntilApplied();

        // Merges, and a refresh that runs alone, overdraw the pool.
        assertThat(mostHeld).as("the budgets together").isBetween(HEAP / 2, rig.tuning.poolBytes() * 5 / 4);
        rig.refresh("shop");
        assertThat(rig.count("shop", "{\"term\":{\"price\":3}}")).isEqualTo(PRODUCTS);
        assertThat(rig.count("shop,wide-*", ALL)).isEqualTo(PRODUCTS + 1260);
        assertThat(problems()).isEmpty();
    }

    @Test
    void whileOthersHoldThePoolOnlyLargeSearchesAreRefused() {
        HeapPool.Share others = pool.share(0);
        others.hold(HEAP);
        write(1000, n -> Write.upsert("shop", "id-" + n, "{\"about\":\"" + "oak ".repeat(200) + "\"}"));
        rig.refresh("shop");

        assertThat(rig.count("shop", ALL)).isEqualTo(1000);
        assertThatThrownBy(() -> rig.search("shop", "{\"size\":1000}")).hasMessageContaining("fill the memory");
        others.close();
        rig.world.runFor(Duration.ofSeconds(2));
        assertThat(rig.search("shop", "{\"size\":1000}").at("/hits/hits")).hasSize(1000);
    }

    @Test
    void aReplicaThatIsShortOfMemoryWaitsSaysSoAndGoesOn() {
        HeapPool.Share others = pool.share(0);
        others.hold(HEAP);
        rig.slowWorkers.put("indexer-1", "invert");
        write(2000, n -> Write.upsert("shop", "id-" + n, "{\"about\":\"" + "oak ".repeat(1000) + "\"}"));

        rig.world.runUntil(Duration.ofMinutes(1), "a problem", () -> !problems().isEmpty());
        assertThat(problems()).allMatch(problem -> problem.contains("waits for memory"));
        assertThat(pool.freeBytes()).isGreaterThan(-HEAP * 2 / 3);

        others.close();
        rig.slowWorkers.clear();
        runUntilApplied();
        rig.refresh("shop");
        assertThat(rig.count("shop", ALL)).isEqualTo(2000);
        assertThat(problems()).isEmpty();
    }

    private void write(int count, IntFunction<Write> write) {
        rig.appendAll(IntStream.range(0, count).mapToObj(write).toList());
    }

    private void runUntilApplied() {
        rig.world.runUntil(Duration.ofMinutes(5), "every write", () -> {
            mostHeld = Math.max(mostHeld, rig.tuning.poolBytes() - pool.freeBytes());
            return rig.conditions.get("indexer-1").copies().stream()
                            .mapToLong(Condition.Copy::writes)
                            .sum()
                    == rig.log.stream().mapToLong(List::size).sum();
        });
    }

    private List<String> problems() {
        return rig.conditions.get("indexer-1").problems();
    }
}
