package dev.shardlog.objectlog;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The blocks that arrived between two flushes, as one run for each segment. A batch is always stored whole, so any two
 * runs of a segment, in whatever objects, are equal or disjoint.
 */
final class UploadBatch {
    /** One segment's blocks. */
    record Part(UploadingSegment segment, List<Block> blocks) {
        long offset() {
            return blocks.getFirst().offset();
        }

        long next() {
            return blocks.getLast().nextOffset();
        }

        int bytes() {
            int bytes = 0;
            for (Block block : blocks) {
                bytes += block.size();
            }
            return bytes;
        }

        /** Notes that the part leaves in an object, and describes it for that object's table. */
        Table.Run send() {
            return new Table.Run(
                    segment.id(), offset(), next(), segment.confirmed(), bytes(), segment.send(offset(), next()));
        }
    }

    private final Map<SegmentId, Part> parts = new LinkedHashMap<>();
    private final boolean inReserve;
    private int bytes;
    private int copiesInFlight;
    private long sentAtNs;
    private long firstSentAtNs;

    UploadBatch(boolean inReserve) {
        this.inReserve = inReserve;
    }

    /** Whether it may use the space that a full store keeps back. It then shares no object with one that may not. */
    boolean isInReserve() {
        return inReserve;
    }

    void add(UploadingSegment segment, Block block) {
        parts.computeIfAbsent(segment.id(), id -> new Part(segment, new ArrayList<>()))
                .blocks()
                .add(block);
        bytes += block.size();
    }

    /** The parts that can still be confirmed. */
    List<Part> wanted() {
        return parts.values().stream().filter(part -> !part.segment().sealed()).toList();
    }

    boolean isWanted() {
        return parts.values().stream().anyMatch(part -> !part.segment().sealed());
    }

    int bytes() {
        return bytes;
    }

    int copiesInFlight() {
        return copiesInFlight;
    }

    /** Since when it has had a copy in flight. */
    long firstSentAtNs() {
        return firstSentAtNs;
    }

    long sentAtNs() {
        return sentAtNs;
    }

    void sent(long nowNs) {
        copiesInFlight++;
        firstSentAtNs = copiesInFlight == 1 ? nowNs : firstSentAtNs;
        sentAtNs = nowNs;
    }

    void copyFailed() {
        copiesInFlight--;
    }

    /** Lets go of the blocks, which a slower copy would otherwise keep in memory. */
    void clear() {
        parts.clear();
    }
}
