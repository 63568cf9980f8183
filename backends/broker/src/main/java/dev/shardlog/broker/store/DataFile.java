package dev.shardlog.broker.store;

import java.util.ArrayList;
import java.util.HexFormat;
import java.util.List;
import java.util.regex.Pattern;

/** What the loop knows of one file. Files have no order: a block says what it is, and all its copies are equal. */
final class DataFile {
    static final Pattern NAME = Pattern.compile("([0-9a-f]{16})\\.blocks(\\.draft)?");

    final long id;
    final long bornNs;

    /** Those of living segments. */
    final List<Extent> extents = new ArrayList<>();

    long sizeBytes;
    int framesEnd = FileFrames.FIRST_AT;

    /** Whether the journal still writes or closes it. */
    boolean open;

    boolean grouped;

    /** Whether any part has failed a checksum, so that the rest should be copied out. */
    boolean damaged;

    long deadBytes;
    long shrunkNs;

    /** How many workers are using it. It is neither deleted nor recycled under them. */
    int pins;

    DataFile(long id, long bornNs) {
        this.id = id;
        this.bornNs = bornNs;
        this.shrunkNs = bornNs;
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

    boolean isUnused() {
        return !open && pins == 0 && extents.isEmpty();
    }
}
