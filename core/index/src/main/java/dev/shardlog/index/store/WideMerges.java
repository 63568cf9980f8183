package dev.shardlog.index.store;

import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import org.apache.lucene.index.MergePolicy;
import org.apache.lucene.index.SegmentCommitInfo;

/**
 * A merge takes some kilobytes of heap for each field of each of its segments, however few documents they have. The size of
 * a segment's list of fields, about 125 bytes for each, stands in for their number, since it is known without opening it.
 */
public final class WideMerges {
    private static final long WIDE_BYTES = 1 << 20;
    private static final long MOST_BYTES = 3 << 20;

    private WideMerges() {}

    /** Whether it should have the node to itself. */
    public static boolean isWide(MergePolicy.OneMerge merge) {
        return merge.segments.stream().mapToLong(WideMerges::widthOf).sum() > WIDE_BYTES;
    }

    /** As many of these segments as one merge should take, and at least two. */
    static List<SegmentCommitInfo> narrowed(List<SegmentCommitInfo> segments) {
        List<SegmentCommitInfo> kept = new ArrayList<>(segments);
        long bytes = kept.stream().mapToLong(WideMerges::widthOf).sum();
        if (bytes > MOST_BYTES) {
            kept.sort(Comparator.comparingLong(WideMerges::widthOf));
        }
        while (bytes > MOST_BYTES && kept.size() > 2) {
            bytes -= widthOf(kept.removeLast());
        }
        return kept;
    }

    /** 0 if it cannot be read, which the merge then finds out itself. */
    private static long widthOf(SegmentCommitInfo segment) {
        try {
            return segment.info.dir.fileLength(segment.info.name + ".fnm");
        } catch (IOException trouble) {
            return 0;
        }
    }
}
