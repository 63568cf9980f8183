package dev.shardlog.objectlog.batch;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Extents;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The newest stored runs. They wait here for their window, and serve readers until their room is needed. Their arrays
 * are used again and again, since bytes that live for seconds are what a garbage collector is worst at.
 */
public final class RecentRuns {
    /** The blocks from {@code offset} up to {@code next}. Until the run is unpinned, any thread may copy them. */
    public record Run(SegmentId segment, long offset, long next, Slab slab, int at, int bytes) {
        public void copyTo(ByteBuffer target) {
            target.put(slab.array, at, bytes);
        }

        /** With what it takes besides its blocks. */
        public int heapBytes() {
            return bytes + RUN_OVERHEAD_BYTES;
        }
    }

    /** An array that holds runs side by side. */
    static final class Slab {
        private final byte[] array;
        private final List<Run> runs = new ArrayList<>();
        private int used;
        private int pinned;

        private Slab(byte[] array) {
            this.array = array;
        }

        private long heapBytes() {
            return array.length + (long) RUN_OVERHEAD_BYTES * runs.size();
        }
    }

    private static final int RUN_OVERHEAD_BYTES = 128;
    private static final int MAX_SLAB_BYTES = 1 << 20;

    private final long maxBytes;
    private final int slabBytes;
    private final Deque<Slab> oldestFirst = new ArrayDeque<>();
    private final Map<SegmentId, Map<Long, Run>> bySegment = new HashMap<>();
    private long heapBytes;

    public RecentRuns(long maxBytes) {
        this.maxBytes = maxBytes;
        this.slabBytes = Math.clamp(maxBytes / 64, 1, MAX_SLAB_BYTES);
    }

    /** Copies a part in, and pins it. Empty if pinned runs leave no room. */
    public Optional<Run> add(UploadBatch.Part part) {
        int bytes = part.bytes();
        Slab slab = oldestFirst.peekLast();
        if (slab == null || slab.array.length - slab.used < bytes) {
            slab = newSlab(Math.max(slabBytes, bytes));
            if (slab == null) {
                return Optional.empty();
            }
        }
        ByteBuffer target = ByteBuffer.wrap(slab.array, slab.used, bytes);
        part.blocks().forEach(block -> block.copyTo(target));
        Run run = new Run(part.segment().id(), part.offset(), part.next(), slab, slab.used, bytes);
        slab.used += bytes;
        slab.pinned++;
        slab.runs.add(run);
        heapBytes += RUN_OVERHEAD_BYTES;
        bySegment.computeIfAbsent(run.segment(), id -> new HashMap<>()).put(run.offset(), run);
        return Optional.of(run);
    }

    public void unpin(Run run) {
        run.slab().pinned--;
    }

    private @Nullable Slab newSlab(int bytes) {
        byte[] spare = null;
        while (heapBytes + bytes > maxBytes && !oldestFirst.isEmpty()) {
            if (oldestFirst.getFirst().pinned > 0) {
                return null;
            }
            Slab evicted = oldestFirst.removeFirst();
            evicted.runs.forEach(this::forget);
            heapBytes -= evicted.heapBytes();
            spare = evicted.array.length == bytes ? evicted.array : spare;
        }
        oldestFirst.addLast(new Slab(spare == null ? new byte[bytes] : spare));
        heapBytes += bytes;
        return oldestFirst.getLast();
    }

    private void forget(Run run) {
        bySegment.computeIfPresent(run.segment(), (id, runs) -> {
            runs.remove(run.offset());
            return runs.isEmpty() ? null : runs;
        });
    }

    /** A copy of the bytes of an extent in a shared object or a window, if all of them are here. */
    public Optional<byte[]> get(SegmentId segment, Extents.Extent extent) {
        Map<Long, Run> runs = bySegment.getOrDefault(segment, Map.of());
        List<Run> found = new ArrayList<>();
        for (long offset = extent.offset();
                offset < extent.next();
                offset = found.getLast().next()) {
            Run run = runs.get(offset);
            if (run == null) {
                return Optional.empty();
            }
            found.add(run);
        }
        ByteBuffer copy =
                ByteBuffer.allocate(found.stream().mapToInt(Run::bytes).sum());
        found.forEach(run -> run.copyTo(copy));
        return Optional.of(copy.array());
    }
}
