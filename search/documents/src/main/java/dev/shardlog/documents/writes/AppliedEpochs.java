package dev.shardlog.documents.writes;

import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * The epochs in which a shard's applied writes were logged, or later ones; 0 where that is not known. The chain shows by them
 * whether the log still has those writes.
 *
 * @param last that of all applied writes
 * @param earlier that of those below {@code earlierEnd}. A new epoch's writes may be applied before its link says where it began
 */
public record AppliedEpochs(int last, int earlier, long earlierEnd) {
    static final AppliedEpochs UNKNOWN = new AppliedEpochs(0, 0, 0);

    AppliedEpochs followedBy(int epoch, long from) {
        return last == 0 ? new AppliedEpochs(epoch, earlier, earlierEnd) : new AppliedEpochs(epoch, last, from);
    }

    /** By known epoch, the position up to which a shard that has come so far has applied its writes. */
    public NavigableMap<Integer, Long> reaches(long position) {
        NavigableMap<Integer, Long> reaches = new TreeMap<>();
        reaches.put(earlier, earlierEnd);
        reaches.put(last, position);
        reaches.remove(0);
        return reaches;
    }
}
