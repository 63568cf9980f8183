package dev.shardlog.objectlog.spare;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.service.BucketQueue;
import dev.shardlog.objectlog.service.ServiceContext;
import dev.shardlog.runtime.Done;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/**
 * The spare packs in the bucket. Each holds consecutive blocks of one segment, so their keys alone say how far a segment is copied.
 * They hold only released blocks, of which all copies are equal. So they may overlap or land late, and need no fence.
 */
public final class SpareStore {
    private static final int CALLS_AT_ONCE = 32;

    private final ServiceContext context;
    private final BucketQueue store;

    public SpareStore(ServiceContext context) {
        this.context = context;
        this.store = context.queue(CALLS_AT_ONCE);
    }

    /** See {@link dev.shardlog.loglet.Backend#spares}. */
    public CompletableFuture<Survey> survey(int shard) {
        Placement spare =
                new Placement(List.of(new Placement.Holder(context.presence().name(), Keys.SPARE)));
        return lengths(shard)
                .thenApply(lengths -> new Survey(
                        lengths.entrySet().stream()
                                .map(each -> new Survey.Item(each.getKey(), spare, each.getValue(), null))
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

    CompletableFuture<Done> put(SegmentId segment, List<Block> blocks) {
        List<Table.Run> runs = new ArrayList<>();
        for (Block block : blocks) {
            Table.append(
                    runs,
                    new Table.Run(segment, block.offset(), block.nextOffset(), 0, block.size()),
                    Table.PACK_RUN_BYTES);
        }
        Table table = new Table(context.loop().random().nextLong(), runs);
        return context.copy(table.objectBytes(), () -> {
                    ByteBuffer contents =
                            ByteBuffer.wrap(table.allocateObject()).position(table.bytes());
                    blocks.forEach(block -> block.copyTo(contents));
                    return contents.array();
                })
                .thenCompose(contents -> store.put(Keys.pack(table, Keys.SPARE), contents));
    }
}
