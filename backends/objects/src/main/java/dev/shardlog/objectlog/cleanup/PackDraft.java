package dev.shardlog.objectlog.cleanup;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.catalog.ObjectIndex;
import dev.shardlog.objectlog.format.Extents;
import dev.shardlog.objectlog.format.Extents.Extent;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.objectlog.read.Fetcher;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.function.Predicate;

/** A pack in the making: runs of one shard's ended segments, in order, each once. One thread at a time uses it. */
final class PackDraft {
    /** A run to copy. */
    record Source(PackDraft draft, SegmentId segment, Extent extent, int bodyAt) {}

    /** Keeps the table within the first read of a pack. */
    private static final int MAX_RUNS = 800;

    private final List<Source> sources = new ArrayList<>();
    private final List<Table.Run> runs = new ArrayList<>();
    private final int maxBytes;
    private int bodyBytes;
    private int tableBytes;
    private byte[] contents = new byte[0];
    private String key = "";
    private int copied;

    PackDraft(int maxBytes) {
        this.maxBytes = maxBytes;
    }

    boolean isFull() {
        return bodyBytes >= maxBytes || runs.size() >= MAX_RUNS;
    }

    int bytes() {
        return bodyBytes;
    }

    List<Source> sources() {
        return sources;
    }

    /** Takes as much of a segment as fits, from the first copy of each run that is {@code usable}. */
    void add(SegmentId segment, Extents extents, Predicate<Extent> usable) {
        for (Extent extent : extents.inOrder()) {
            Table.Run last = runs.isEmpty() || !runs.getLast().segment().equals(segment) ? null : runs.getLast();
            if (isFull()) {
                return;
            }
            if ((last != null && extent.offset() < last.next()) || !usable.test(extent)) {
                continue;
            }
            Table.append(
                    runs,
                    new Table.Run(segment, extent.offset(), extent.next(), 0, extent.bytes()),
                    Table.PACK_RUN_BYTES);
            sources.add(new Source(this, segment, extent, bodyBytes));
            bodyBytes += extent.bytes();
        }
    }

    /** Ends the adding. */
    void allocate(long incarnation, long nonce) {
        Table table = new Table(nonce, runs);
        tableBytes = table.bytes();
        contents = table.allocateObject();
        key = Keys.pack(table, incarnation);
    }

    String key() {
        return key;
    }

    /** Copies a source's blocks from {@code at} in the array, or throws if they are damaged. */
    void copy(Source source, byte[] array, int at) {
        ByteBuffer target = ByteBuffer.wrap(contents).position(tableBytes + source.bodyAt());
        Fetcher.blocks(source.segment(), source.extent(), array, at).forEach(block -> block.copyTo(target));
        copied++;
    }

    boolean isComplete() {
        return copied == sources.size();
    }

    byte[] contents() {
        return contents;
    }

    /** Tells the catalog that every copy of the packed runs may go. */
    void releaseFrom(ObjectIndex catalog) {
        Map<SegmentId, NavigableMap<Long, Long>> packed = new TreeMap<>();
        for (Table.Run run : runs) {
            NavigableMap<Long, Long> ranges = packed.computeIfAbsent(run.segment(), id -> new TreeMap<>());
            Map.Entry<Long, Long> last = ranges.lastEntry();
            ranges.put(last != null && last.getValue() == run.offset() ? last.getKey() : run.offset(), run.next());
        }
        packed.forEach((segment, ranges) -> catalog.release(segment, extent -> {
            Map.Entry<Long, Long> range = ranges.floorEntry(extent.offset());
            return range != null && extent.next() <= range.getValue();
        }));
    }
}
