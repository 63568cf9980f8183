package dev.shardlog.objectlog.batch;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Table;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;

/**
 * The blocks that arrived between two flushes, as one run for each segment. A batch is always stored whole, so any two
 * runs of a segment, in whatever objects, are equal or disjoint.
 */
public final class UploadBatch {
    /** One segment's blocks. Nothing but {@link #segment} may be asked until the {@link Bundler} has finished the batch. */
    public static final class Part {
        private final UploadingSegment segment;
        private final List<Bundler.Piece> pieces = new ArrayList<>();
        private List<Block> blocks = List.of();

        private Part(UploadingSegment segment) {
            this.segment = segment;
        }

        private void add(Block block, Bundler bundler) {
            if (pieces.isEmpty() || pieces.getLast().isFull()) {
                pieces.add(new Bundler.Piece());
            }
            bundler.add(pieces.getLast(), block);
        }

        List<Bundler.Piece> pieces() {
            return pieces;
        }

        public UploadingSegment segment() {
            return segment;
        }

        /** As they are stored. */
        public List<Block> blocks() {
            if (blocks.isEmpty()) {
                blocks = pieces.stream()
                        .flatMap(piece -> piece.bundled().stream())
                        .toList();
            }
            return blocks;
        }

        public long offset() {
            return blocks().getFirst().offset();
        }

        public long next() {
            return blocks().getLast().nextOffset();
        }

        int bytes() {
            return Block.sizeOf(blocks());
        }

        /** Notes that the part leaves in an object, and describes it for that object's table. */
        public Table.Run send() {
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

    public UploadBatch(boolean inReserve) {
        this.inReserve = inReserve;
    }

    /** Whether it may use the space that a full store keeps back. It then shares no object with one that may not. */
    public boolean isInReserve() {
        return inReserve;
    }

    public void add(UploadingSegment segment, Block block, Bundler bundler) {
        parts.computeIfAbsent(segment.id(), id -> new Part(segment)).add(block, bundler);
        bytes += block.size();
    }

    /** The parts that can still be confirmed. */
    public List<Part> wanted() {
        return parts.values().stream().filter(part -> !part.segment().sealed()).toList();
    }

    public boolean isWanted() {
        return parts.values().stream().anyMatch(part -> !part.segment().sealed());
    }

    /** What its {@link #wanted} parts take in an object. */
    public int storedBytes() {
        return wanted().stream().mapToInt(Part::bytes).sum();
    }

    /** Before compression. */
    public int bytes() {
        return bytes;
    }

    public int copiesInFlight() {
        return copiesInFlight;
    }

    /** Since when it has had a copy in flight. */
    public long firstSentAtNs() {
        return firstSentAtNs;
    }

    public long sentAtNs() {
        return sentAtNs;
    }

    public void sent(long nowNs) {
        copiesInFlight++;
        firstSentAtNs = copiesInFlight == 1 ? nowNs : firstSentAtNs;
        sentAtNs = nowNs;
    }

    public void copyFailed() {
        copiesInFlight--;
    }

    /** Lets go of the blocks, which a slower copy would otherwise keep in memory. */
    public void clear() {
        parts.clear();
    }
}
