package dev.shardlog.objectlog;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static org.assertj.core.api.Assertions.assertThat;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.service.ObjectTuning;
import dev.shardlog.runtime.Done;
import dev.shardlog.testkit.FakeRegistry;
import dev.shardlog.testkit.SimNode;
import dev.shardlog.testkit.World;
import java.time.Duration;
import java.util.Arrays;
import java.util.HashSet;
import java.util.IntSummaryStatistics;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.junit.jupiter.api.Test;

/**
 * Counts requests against a bucket whose packs are computed when they are asked for. Each has 8 MiB and a full table.
 * {@code -Dshards=256 -Dsegments=219 -Dreads=2000} makes it 30 TB.
 */
class LongHistoryTest {
    private static final int SHARDS = Integer.getInteger("shards", 8);
    private static final int SEGMENTS = Integer.getInteger("segments", 40);
    private static final int READS = Integer.getInteger("reads", 50);
    private static final int PACKS_PER_SEGMENT = 64;
    private static final int RUNS_PER_PACK = 128;
    private static final int RUN_BYTES = 64 << 10;
    private static final int SPAN = 100;
    private static final int PACK_SPAN = RUNS_PER_PACK * SPAN;
    private static final int PAGE_KEYS = 1000;

    /** The runs of a pack are one block each. */
    private static final class Packs implements Bucket {
        int requests;

        @Override
        public CompletableFuture<Listing> page(String prefix, String startAfter, @Nullable String token) {
            if (prefix.equals(Keys.LOG)) {
                return completedFuture(new Listing(List.of(), null)); // The periodic sweep, which finds nothing.
            }
            requests++;
            int total = SHARDS * SEGMENTS * PACKS_PER_SEGMENT;
            int low = 0;
            for (int high = total; low < high; ) {
                int middle = (low + high) >>> 1;
                String key = key(middle);
                if (key.compareTo(token == null ? startAfter : token) <= 0 || key.compareTo(prefix) < 0) {
                    low = middle + 1;
                } else {
                    high = middle;
                }
            }
            List<Item> items = IntStream.range(low, total)
                    .mapToObj(pack -> new Item(key(pack), (long) RUNS_PER_PACK * RUN_BYTES))
                    .takeWhile(item -> item.key().startsWith(prefix))
                    .limit(PAGE_KEYS + 1)
                    .toList();
            return completedFuture(new Listing(
                    items.subList(0, Math.min(PAGE_KEYS, items.size())),
                    items.size() > PAGE_KEYS ? items.get(PAGE_KEYS - 1).key() : null));
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key, long offset, int length) {
            requests++;
            Keys.Pack pack = Keys.parsePack(key).orElseThrow();
            Table table = table(pack.first(), pack.offset());
            if (offset == 0) {
                return completedFuture(Optional.of(Arrays.copyOf(Table.joinDirectory(List.of(table)), length)));
            }
            int first = (int) (offset - table.bytes()) / RUN_BYTES;
            return completedFuture(Optional.of(Block.join(
                    table.runs().subList(first, first + length / RUN_BYTES).stream()
                            .map(run -> Block.of(
                                    run.segment(), run.offset(), SPAN, new byte[RUN_BYTES - Block.HEADER_BYTES]))
                            .toList())));
        }

        @Override
        public CompletableFuture<Optional<byte[]>> get(String key) {
            throw new AssertionError("all of " + key + " was read");
        }

        @Override
        public CompletableFuture<Done> put(String key, byte[] contents) {
            throw new AssertionError(key + " was put");
        }

        @Override
        public CompletableFuture<Done> delete(List<String> keys) {
            throw new AssertionError(keys + " were deleted");
        }

        private static String key(int pack) {
            int segment = pack / PACKS_PER_SEGMENT;
            SegmentId id = new SegmentId(segment / SEGMENTS, 1, segment % SEGMENTS);
            return Keys.pack(table(id, (long) (pack % PACKS_PER_SEGMENT) * PACK_SPAN), -1);
        }

        private static Table table(SegmentId id, long from) {
            return new Table(
                    0,
                    IntStream.range(0, RUNS_PER_PACK)
                            .mapToLong(run -> from + (long) run * SPAN)
                            .mapToObj(offset -> new Table.Run(id, offset, offset + SPAN, 0, RUN_BYTES))
                            .toList());
        }
    }

    @Test
    void aReadAnywhereTakesThreeRequestsAndAStartListsEachShardOnce() {
        World world = new World(1);
        FakeRegistry registry = new FakeRegistry(world);
        long length = (long) PACKS_PER_SEGMENT * PACK_SPAN;
        Placement earlierRun = new Placement(List.of(new Placement.Holder("log", -1)));
        Packs packs = new Packs();
        SimNode service = world.start("log");
        new ObjectLog(
                service,
                service.network(),
                packs,
                registry.view(service),
                registry.join(service, "zone"),
                ObjectTuning.DEFAULT);
        SimNode reader = world.start("reader");
        ObjectBackend backend = new ObjectBackend(reader, reader.network(), registry.view(reader));
        world.runFor(Duration.ofSeconds(45));
        int atStart = packs.requests;
        assertThat(atStart).isBetween(SHARDS, SHARDS + 4);

        Set<SegmentId> linked = new HashSet<>();
        IntSummaryStatistics requests = new IntSummaryStatistics();
        for (int read = 0; read < READS; read++) {
            SegmentId id = new SegmentId(
                    world.random().nextInt(SHARDS), 1, world.random().nextInt(SEGMENTS));
            long offset = world.random().nextLong(length);
            if (linked.add(id)) {
                registry.link(id, earlierRun);
                registry.end(id, length);
            }
            world.runFor(Duration.ofMillis(20));
            int before = packs.requests;
            Block first = world.await(backend.loglet(id, earlierRun).read(offset, length, 256 << 10))
                    .getFirst();
            assertThat(offset).isBetween(first.offset(), first.nextOffset() - 1);
            requests.accept(packs.requests - before);
        }
        System.out.println("requests: " + atStart + " after a start; for a read " + requests);
        assertThat(requests.getMax()).isEqualTo(3);
    }
}
