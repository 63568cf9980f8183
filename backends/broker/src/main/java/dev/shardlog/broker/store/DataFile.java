package dev.shardlog.broker.store;

import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** What the loop knows of one file. Files have no order: a block says what it is, and all its copies are equal. */
final class DataFile {
    static final Pattern NAME = Pattern.compile("([0-9a-f]{16})\\.blocks(\\.draft)?");

    /** A file moves down this list, and back to {@code SUSPECT} whenever a check fails. */
    enum State {
        SOUND,
        /** Some part has failed a check. Until the file is scanned, the blocks around that part count as lost too. */
        SUSPECT,
        /** Its extents are the blocks that a scan found sound. It is kept as it is while the broker lacks anything. */
        SALVAGED,
        /** The broker has been whole since the scan, so the sound blocks are copied out and the file is deleted. */
        REPLACED
    }

    final long id;
    final long bornNs;

    /** Those of living segments. */
    final List<Extent> extents = new ArrayList<>();

    long sizeBytes;
    int framesEnd = FileFrames.FIRST_AT;

    /** Whether the journal still writes or closes it. */
    boolean open;

    boolean grouped;

    State state = State.SOUND;

    /** Whether the disk is at fault for its state, and not merely a crash. */
    boolean rotten;

    /** Whether the last scan met a sector that could not be read. */
    boolean hasUnreadable;

    long scannedNs;
    /** The file that its header named at the last scan. It is another after a swap of names. */
    long idInHeader;
    /** Whether the journal was writing that file then, so that the scan may have missed blocks. */
    boolean scannedEarly;

    /** Whether the regrouper is copying it. */
    boolean rewriting;

    long deadBytes;

    /** When the first of those died. */
    long deadSinceNs;

    long shrunkNs;

    /** When a reader last wanted it. */
    long readNs;

    /** How many workers are using it. It is neither deleted nor recycled under them. */
    int pins;

    DataFile(long id, long bornNs) {
        this.id = id;
        this.idInHeader = id;
        this.bornNs = bornNs;
        this.shrunkNs = bornNs;
        this.readNs = bornNs;
    }

    static String nameOf(long id) {
        return HexFormat.of().toHexDigits(id) + ".blocks";
    }

    static String draftNameOf(long id) {
        return nameOf(id) + ".draft";
    }

    long liveBytes() {
        return extents.stream().mapToLong(extent -> extent.blockBytes).sum();
    }

    /** Whether at least a quarter of its blocks belong to dead segments. */
    boolean isWasteful() {
        return deadBytes > 0 && 3 * deadBytes >= liveBytes();
    }

    boolean hasHeldDeadBlocks(Loop loop, Duration time) {
        return deadBytes > 0 && loop.hasElapsed(deadSinceNs, time);
    }

    /**
     * Whether the journal is about to write over old bytes, which a read through the page cache would fetch ahead. A file that
     * grows has none, and is better read that way: direct reads hold a lock that each write at its end must wait for.
     */
    boolean isBeingOverwritten() {
        return open && sizeBytes > framesEnd;
    }

    boolean wasReadWhenOld(Duration age) {
        return readNs - bornNs >= age.toNanos();
    }

    boolean isSound() {
        return state == State.SOUND;
    }

    /** Whether it may hold blocks that its extents do not list, and that are not known to be held elsewhere. */
    boolean mustBeKept() {
        return state == State.SUSPECT || state == State.SALVAGED;
    }

    /** What its name must hold for it to be deleted or overwritten. A worker may use it. */
    Identity identity() {
        return new Identity(nameOf(id), idInHeader, !isSound());
    }

    boolean isUnused() {
        return !open && pins == 0 && extents.isEmpty() && !mustBeKept();
    }
}
