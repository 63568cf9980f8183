package dev.shardlog.objectlog.batch;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;

/** A segment as the incarnation that holds it sees it. */
public final class UploadingSegment {
    private final SegmentId id;

    private final Prefix uploaded = new Prefix();
    private final Prefix confirmed = new Prefix();

    private long accepted;
    private long sent;
    private int runs;
    private long firstWindow = Long.MAX_VALUE;
    private boolean sealed;

    public UploadingSegment(SegmentId id) {
        this.id = id;
    }

    public SegmentId id() {
        return id;
    }

    /** The offset of the next block to take. */
    public long accepted() {
        return accepted;
    }

    public long confirmed() {
        return confirmed.end();
    }

    public int runs() {
        return runs;
    }

    /** The number of the first window object with a run of it, or {@link Long#MAX_VALUE}. */
    public long firstWindow() {
        return firstWindow;
    }

    public void merged(int runsBefore, int runsAfter, long window) {
        runs += runsAfter - runsBefore;
        firstWindow = Math.min(firstWindow, window);
    }

    public boolean sealed() {
        return sealed;
    }

    public void accept(Block block) {
        accepted = block.nextOffset();
    }

    /** Notes that a run leaves in an object, and returns whether nothing from its offset on has left before. */
    boolean send(long offset, long next) {
        boolean first = offset >= sent;
        sent = Math.max(sent, next);
        return first;
    }

    /** Notes that a run is in an object that a sealer would find, and returns how far the segment is in such objects. */
    public long uploaded(long offset, long next) {
        uploaded.add(offset, next);
        return uploaded.end();
    }

    /** Notes, once, that a run is in an object that has passed the fence check. */
    public void stored(long offset, long next) {
        if (sealed) {
            return;
        }
        runs++;
        confirmed.add(offset, next);
    }

    /** Freezes the confirmed tail, which excludes whatever is in flight. */
    public void seal() {
        sealed = true;
    }
}
