package dev.shardlog.objectlog.follow;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Table;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The newest runs of other incarnations' shared objects, each once. The oldest make way. */
final class FollowedRuns {
    private static final int RUN_OVERHEAD_BYTES = 192;

    private record Held(SegmentId segment, long offset, long next, byte[] blocks) {}

    private static final class OfSegment {
        final NavigableMap<Long, Held> runs = new TreeMap<>();
        long droppedBelow;
    }

    private final long maxBytes;
    private final Deque<Held> oldestFirst = new ArrayDeque<>();
    private final Map<SegmentId, OfSegment> segments = new HashMap<>();
    private long bytes;

    FollowedRuns(long maxBytes) {
        this.maxBytes = maxBytes;
    }

    /** Throws a {@link dev.shardlog.runtime.Failure} if the object's table is damaged. Its blocks are checked when they are read. */
    void add(byte[] object) {
        Table table = Table.parse(object, 0);
        int at = table.bytes();
        for (Table.Run run : table.runs()) {
            if (run.bytes() > object.length - at) {
                break;
            }
            OfSegment held = segments.computeIfAbsent(run.segment(), first -> new OfSegment());
            if (!held.runs.containsKey(run.offset())) {
                oldestFirst.addLast(new Held(
                        run.segment(), run.offset(), run.next(), Arrays.copyOfRange(object, at, at + run.bytes())));
                held.runs.put(run.offset(), oldestFirst.getLast());
                bytes += RUN_OVERHEAD_BYTES + run.bytes();
            }
            at += run.bytes();
        }
        while (bytes > maxBytes) {
            dropOldest();
        }
    }

    private void dropOldest() {
        Held oldest = oldestFirst.removeFirst();
        bytes -= RUN_OVERHEAD_BYTES + oldest.blocks().length;
        segments.computeIfPresent(oldest.segment(), (id, held) -> {
            held.runs.remove(oldest.offset());
            held.droppedBelow = Math.max(held.droppedBelow, oldest.next());
            return held.runs.isEmpty() ? null : held;
        });
    }

    void clear() {
        oldestFirst.clear();
        segments.clear();
        bytes = 0;
    }

    /** Whether waiting would not help a reader of this offset: its run is here, or has been. */
    boolean hasHad(SegmentId segment, long offset) {
        OfSegment held = segments.get(segment);
        return held != null && (offset < held.droppedBelow || covers(held.runs.floorEntry(offset), offset));
    }

    /** The stored blocks of consecutive runs, from the run that covers the offset. Damage is a {@link dev.shardlog.runtime.Failure}. */
    List<Block> from(SegmentId segment, long offset, long limit, int maxBytes) {
        OfSegment held = segments.get(segment);
        List<Block> blocks = new ArrayList<>();
        long taken = 0;
        for (long next = offset; held != null && next < limit && taken < maxBytes; ) {
            Map.Entry<Long, Held> run = held.runs.floorEntry(next);
            if (run == null || !covers(run, next)) {
                break;
            }
            blocks.addAll(Block.split(run.getValue().blocks()));
            taken += run.getValue().blocks().length;
            next = run.getValue().next();
        }
        return blocks;
    }

    private static boolean covers(Map.@Nullable Entry<Long, Held> run, long offset) {
        return run != null && offset < run.getValue().next();
    }
}
