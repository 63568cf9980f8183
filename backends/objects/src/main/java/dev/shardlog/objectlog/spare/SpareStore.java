package dev.shardlog.objectlog.spare;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.bucket.ReadBack;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.ReleasedLog.Part;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.format.TableRepair;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.MemoryQueue;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Collectors;

/**
 * The spare packs in the bucket. Each holds consecutive blocks of one segment, so their keys alone say how far a segment is copied.
 * They hold only released blocks, of which all copies are equal. So they may overlap or land late, and need no fence.
 */
final class SpareStore {
    private static final int CALLS_AT_ONCE = 64;
    private static final int FULL_PACKS_AT_ONCE = 4;

    /** Small, since a broker answers on the loop that also confirms appends. */
    private static final int READ_BYTES = 1 << 20;

    /** A pack, and the size of its object. */
    record Sized(Keys.Pack pack, long bytes) {}

    private final ServiceContext context;
    private final BucketQueue store;
    private final Function<Keys.Pack, CompletableFuture<Done>> beforePut;
    private final long packBytes;

    /** Lets a few full packs be in hand at once, or many small ones. */
    private final MemoryQueue admission;

    /** The last block of a pack may be far larger than a pack should be. */
    private final MemoryQueue memory;

    SpareStore(ServiceContext context, Function<Keys.Pack, CompletableFuture<Done>> beforePut) {
        this.beforePut = beforePut;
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

    /** The packs of each segment. A late listing shows fewer than there are. */
    CompletableFuture<Map<SegmentId, List<Sized>>> list(int shard) {
        return list(store, shard);
    }

    static CompletableFuture<Map<SegmentId, List<Sized>>> list(Bucket store, int shard) {
        return list(store, Keys.packs(Keys.SPARES, shard))
                .thenApply(packs -> packs.stream()
                        .collect(
                                Collectors.groupingBy(each -> each.pack().first(), TreeMap::new, Collectors.toList())));
    }

    CompletableFuture<List<Sized>> list(SegmentId segment) {
        return list(store, Keys.sparesOf(segment));
    }

    private static CompletableFuture<List<Sized>> list(Bucket store, String prefix) {
        return store.listAll(prefix, "")
                .thenApply(items -> items.stream()
                        .flatMap(item -> Keys.parsePack(item.key()).map(pack -> new Sized(pack, item.size())).stream())
                        .toList());
    }

    /** Stores one pack and reads it back. It starts at {@code from}, and ends at {@code limit} unless it is full before. */
    CompletableFuture<Sized> copy(Part part, long from, long limit) {
        return admission
                .take(packBytes)
                .thenCompose(admitted -> Done.now()
                        .thenCompose(done -> memory.use(
                                () -> read(part, from, limit, new ArrayList<>(), packBytes), Block::sizeOf, blocks -> {
                                    admitted.keepAtMost(Block.sizeOf(blocks));
                                    return put(part.id(), blocks);
                                }))
                        .whenComplete((stored, error) -> admitted.release()))
                .thenCompose(stored -> check(stored).thenApply(done -> stored));
    }

    /** Whether a {@link #copy} failed for a reason that the next segment's would meet too. */
    static boolean isOfBucket(Failure failure) {
        return failure.kind() == Failure.Kind.OVERLOADED;
    }

    /** Reads a pack back, and fails unless it has every block that its key names. */
    CompletableFuture<Done> check(Sized stored) {
        Keys.Pack pack = stored.pack();
        return inspect(stored, store::get, found -> {
            byte[] contents = found.orElseThrow(() -> Failure.unknown(pack.key() + " is absent"));
            if (PackReach.soundUntil(pack, Table.parse(contents, 0), contents) != pack.next()) {
                throw Failure.unknown(pack.key() + " is damaged");
            }
            return Done.DONE;
        });
    }

    /** How many offsets of their segment need no other copy than these packs. */
    CompletableFuture<Long> checkedLength(List<Sized> packs) {
        return PackReach.length(
                packs,
                0,
                last -> check(last).thenApply(done -> last.pack().next()).exceptionally(error -> {
                    var _ = Failure.of(error);
                    return last.pack().offset();
                }));
    }

    /** The offset up to which a reader gets a pack's blocks. It fails if the bucket does not answer. */
    CompletableFuture<Long> readableUntil(Sized stored) {
        return inspect(stored, store::get, found -> readableUntil(stored.pack(), found));
    }

    /** The same for a copy, where a pack that the store does not serve has nothing. */
    CompletableFuture<Long> readBack(Sized stored, ReadBack copy) {
        return inspect(stored, copy::get, found -> readableUntil(stored.pack(), found))
                .thenCompose(sound -> copy.rest(stored.bytes()).thenApply(rested -> sound));
    }

    static long readableUntil(Keys.Pack pack, Optional<byte[]> found) {
        return found.flatMap(contents -> tableOf(contents).map(table -> PackReach.soundUntil(pack, table, contents)))
                .orElse(pack.offset());
    }

    private static Optional<Table> tableOf(byte[] contents) {
        try {
            return Optional.of(Table.parse(contents, 0));
        } catch (Failure damage) {
            return TableRepair.of(0, contents);
        }
    }

    CompletableFuture<Boolean> has(Keys.Pack pack) {
        return store.get(pack.key(), 0, 1).thenApply(Optional::isPresent);
    }

    private <T> CompletableFuture<T> inspect(
            Sized stored,
            Function<String, CompletableFuture<Optional<byte[]>>> get,
            Function<Optional<byte[]>, T> judge) {
        return admission
                .take(stored.bytes())
                .thenCompose(admitted -> get.apply(stored.pack().key())
                        .thenCompose(found -> context.copy(
                                found.map(contents -> contents.length).orElse(0), () -> judge.apply(found)))
                        .whenComplete((done, error) -> admitted.release()));
    }

    /** Spare packs are no data to the bucket's guards. This put is: it renews the label, so that no earlier copy passes for the bucket. */
    CompletableFuture<Done> mark() {
        return store.putInReserve(Keys.MARK, new byte[1]);
    }

    CompletableFuture<?> delete(List<String> keys) {
        return store.deleteAll(keys.stream());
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
        Keys.Pack pack = Keys.parsePack(Keys.pack(table, Keys.SPARE)).orElseThrow();
        return context.copy(table.objectBytes(), () -> {
                    ByteBuffer contents =
                            ByteBuffer.wrap(table.allocateObject()).position(table.bytes());
                    blocks.forEach(block -> block.copyTo(contents));
                    return contents.array();
                })
                .thenCompose(contents -> beforePut.apply(pack).thenCompose(filed -> store.put(pack.key(), contents)))
                .exceptionally(error -> {
                    throw new Failure(Failure.Kind.OVERLOADED, Failure.of(error).getMessage());
                })
                .thenApply(done -> new Sized(pack, table.objectBytes()));
    }
}
