package dev.shardlog.objectlog;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import java.util.HashMap;
import java.util.Map;

/** A segment as the incarnation that holds it sees it. */
final class UploadingSegment {
    private final SegmentId id;

    /** Stored runs that wait for an earlier one: the offset of each, and the offset after it. */
    private final Map<Long, Long> ahead = new HashMap<>();

    private long accepted;
    private long sent;
    private long confirmed;
    private int runs;
    private long firstWindow = Long.MAX_VALUE;
    private boolean sealed;

    UploadingSegment(SegmentId id) {
        this.id = id;
    }

    SegmentId id() {
        return id;
    }

    /** The offset of the next block to take. */
    long accepted() {
        return accepted;
    }

    long confirmed() {
        return confirmed;
    }

    int runs() {
        return runs;
    }

    /** The number of the first window object with a run of it, or {@link Long#MAX_VALUE}. */
    long firstWindow() {
        return firstWindow;
    }

    void merged(int runsBefore, int runsAfter, long window) {
        runs += runsAfter - runsBefore;
        firstWindow = Math.min(firstWindow, window);
    }

    boolean sealed() {
        return sealed;
    }

    void accept(Block block) {
        accepted = block.nextOffset();
    }

    /** Notes that a run leaves in an object, and returns whether nothing from its offset on has left before. */
    boolean send(long offset, long next) {
        boolean first = offset >= sent;
        sent = Math.max(sent, next);
        return first;
    }

    /** Notes, once, that a run is in an object that has passed the fence check. */
    void stored(long offset, long next) {
        if (sealed) {
            return;
        }
        runs++;
        ahead.put(offset, next);
        for (Long end = ahead.remove(confirmed); end != null; end = ahead.remove(confirmed)) {
            confirmed = end;
        }
    }

    /** Freezes the confirmed tail, which excludes whatever is in flight. */
    void seal() {
        sealed = true;
        ahead.clear();
    }
}
