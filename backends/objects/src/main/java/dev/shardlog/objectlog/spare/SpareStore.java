package dev.shardlog.objectlog.spare;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.ReleasedLog.Part;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.MemoryQueue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Gatherers;

/**
 * The spare packs in the bucket. Each holds consecutive blocks of one segment, so their keys alone say how far a segment is copied.
 * They hold only released blocks, of which all copies are equal. So they may overlap or land late, and need no fence.
 */
public final class SpareStore {
    private static final int CALLS_AT_ONCE = 32;
    private static final int FULL_PACKS_AT_ONCE = 4;
    private static final int KEYS_PER_DELETE = 1000;

    /** Small, since a broker answers on the loop that also confirms appends. */
    private static final int READ_BYTES = 1 << 20;

    /** A pack, and the size of its object. */
    record Sized(Keys.Pack pack, long bytes) {}

    private final ServiceContext context;
    private final BucketQueue store;
    private final long packBytes;

    /** Lets a few full packs be in hand at once, or many small ones. */
    private final MemoryQueue admission;

    /** The last block of a pack may be far larger than a pack should be. */
    private final MemoryQueue memory;

    public SpareStore(ServiceContext context) {
        this.context = context;
        this.store = context.queue(CALLS_AT_ONCE);
        this.packBytes =
                Math.min(context.tuning().objectBytes(), context.tuning().shareBytes() / (FULL_PACKS_AT_ONCE + 1));
        this.admission = new MemoryQueue(context.loop(), FULL_PACKS_AT_ONCE * packBytes);
        this.memory = new MemoryQueue(context.loop(), context.tuning().shareBytes());
    }

    /** The size at which a pack is full. */
    long packBytes() {
        return packBytes;
    }

    /** See {@link dev.shardlog.loglet.Backend#spares}. */
    public CompletableFuture<Survey> survey(int shard) {
        return lengths(shard)
                .thenApply(lengths -> new Survey(
                        lengths.entrySet().stream()
                                .map(each -> new Survey.Item(each.getKey(), Placement.SPARE, each.getValue(), null))
                                .toList(),
                        List.of()));
    }

    /** For each segment with a pack, how many offsets are there without a hole. A late listing shows fewer, never more. */
    CompletableFuture<NavigableMap<SegmentId, Long>> lengths(int shard) {
        return store.listAll(Keys.packs(Keys.SPARES, shard), "").thenApply(items -> {
            NavigableMap<SegmentId, Long> lengths = new TreeMap<>();
            items.stream()
                    .flatMap(item -> Keys.parsePack(item.key()).stream())
                    .sorted(Comparator.comparingLong(Keys.Pack::offset))
                    .forEach(pack -> {
                        long length = lengths.getOrDefault(pack.first(), 0L);
                        lengths.put(pack.first(), pack.offset() <= length ? Math.max(length, pack.next()) : length);
                    });
            return lengths;
        });
    }

    CompletableFuture<List<Sized>> list(SegmentId segment) {
        return store.listAll(Keys.sparesOf(segment), "")
                .thenApply(items -> items.stream()
                        .flatMap(item -> Keys.parsePack(item.key()).map(pack -> new Sized(pack, item.size())).stream())
                        .toList());
    }

    /** Stores one pack, which starts at {@code from}, and ends at {@code limit} unless it is full before. */
    CompletableFuture<Sized> copy(Part part, long from, long limit) {
        return admission
                .take(packBytes)
                .thenCompose(admitted -> Done.now()
                        .thenCompose(done -> memory.use(
                                () -> read(part, from, limit, new ArrayList<>(), packBytes), Block::sizeOf, blocks -> {
                                    admitted.keepAtMost(Block.sizeOf(blocks));
                                    return put(part.id(), blocks);
                                }))
                        .whenComplete((stored, error) -> admitted.release()));
    }

    /** Whether a {@link #copy} failed for a reason that the next segment's would meet too. */
    static boolean isOfBucket(Failure failure) {
        return failure.kind() == Failure.Kind.OVERLOADED;
    }

    /** Reads a pack back, and fails unless it has every block that its key names. */
    CompletableFuture<Done> check(Sized stored) {
        Keys.Pack pack = stored.pack();
        return admission
                .take(stored.bytes())
                .thenCompose(admitted -> store.get(pack.key())
                        .thenCompose(found -> context.copy(
                                stored.bytes(),
                                () -> check(pack, found.orElseThrow(() -> Failure.unknown(pack.key() + " is absent")))))
                        .whenComplete((done, error) -> admitted.release()));
    }

    private static Done check(Keys.Pack pack, byte[] contents) {
        Table table = Table.parse(contents, 0);
        int at = table.bytes();
        long offset = pack.offset();
        for (Table.Run run : table.runs()) {
            int end = at + run.bytes();
            boolean sound = run.segment().equals(pack.first()) && run.offset() == offset && end <= contents.length;
            while (sound && at < end) {
                Block block = Block.parse(contents, at, end);
                if (block == null
                        || block.offset() != offset
                        || !block.segment().equals(pack.first())) {
                    break;
                }
                at += block.size();
                offset = block.nextOffset();
            }
            if (at != end || offset != run.next()) {
                throw Failure.unknown(pack.key() + " is damaged");
            }
        }
        if (offset != pack.next()) {
            throw Failure.unknown(pack.key() + " holds less than its name says");
        }
        return Done.DONE;
    }

    /** Spare packs are no data to the bucket's guards. This put is: it renews the label, so that no earlier copy passes for the bucket. */
    CompletableFuture<Done> mark() {
        return store.putInReserve(Keys.MARK, new byte[1]);
    }

    CompletableFuture<?> delete(List<String> keys) {
        return Futures.all(keys.stream()
                .gather(Gatherers.windowFixed(KEYS_PER_DELETE))
                .map(store::delete)
                .toList());
    }

    private static CompletableFuture<List<Block>> read(
            Part part, long from, long limit, List<Block> blocks, long roomBytes) {
        if (from >= limit || roomBytes <= 0) {
            return completedFuture(blocks);
        }
        return part.loglet()
                .read(from, limit, Math.clamp(roomBytes, 1, READ_BYTES))
                .thenCompose(more -> {
                    long next = from;
                    for (Block block : more) {
                        if (block.offset() != next || !block.segment().equals(part.id())) {
                            throw Failure.unknown("a read of " + part.id() + " at " + next + " gave another block");
                        }
                        next = block.nextOffset();
                    }
                    blocks.addAll(more);
                    return read(part, next, limit, blocks, roomBytes - Block.sizeOf(more));
                });
    }

    private CompletableFuture<Sized> put(SegmentId segment, List<Block> blocks) {
        List<Table.Run> runs = new ArrayList<>();
        for (Block block : blocks) {
            Table.append(
                    runs,
                    new Table.Run(segment, block.offset(), block.nextOffset(), 0, block.size()),
                    Table.PACK_RUN_BYTES);
        }
        Table table = new Table(context.loop().random().nextLong(), runs);
        String key = Keys.pack(table, Keys.SPARE);
        return context.copy(table.objectBytes(), () -> {
                    ByteBuffer contents =
                            ByteBuffer.wrap(table.allocateObject()).position(table.bytes());
                    blocks.forEach(block -> block.copyTo(contents));
                    return contents.array();
                })
                .thenCompose(contents -> store.put(key, contents))
                .exceptionally(error -> {
                    throw new Failure(Failure.Kind.OVERLOADED, Failure.of(error).getMessage());
                })
                .thenApply(done -> new Sized(Keys.parsePack(key).orElseThrow(), table.objectBytes()));
    }
}
