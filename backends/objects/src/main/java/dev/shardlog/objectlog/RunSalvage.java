package dev.shardlog.objectlog;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.Extents.Extent;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;

/**
 * Finds the sound blocks of a damaged run. A record can hold any bytes, so a step that ends inside a damaged block may
 * meet one that poses as a block. A step therefore needs two things that agree: the checksum and a header that is mended
 * in its size and span, or else that size and that span. What follows damage counts only if it fits the rest of the run.
 */
final class RunSalvage {
    /** How far a block reaches, in bytes and in offsets. */
    private record Step(int size, long span) {}

    private RunSalvage() {}

    static List<Block> soundBlocks(SegmentId segment, Extent copy, byte[] run) {
        List<Block> blocks = new ArrayList<>();
        int beforeDamage = 0;
        boolean damaged = false;
        long next = copy.offset();
        int at = 0;
        while (run.length - at >= Block.HEADER_BYTES) {
            Block block = Block.parse(run, at, run.length);
            Step step = block == null ? stepOver(copy, run, at, next) : new Step(block.size(), block.span());
            if (step.size() == 0 || (block != null && (!block.segment().equals(segment) || block.offset() != next))) {
                break;
            }
            damaged |= block == null;
            if (block != null) {
                blocks.add(block);
                beforeDamage += damaged ? 0 : 1;
            }
            at += step.size();
            next += step.span();
        }
        return at == copy.bytes() && next == copy.next() ? blocks : blocks.subList(0, beforeDamage);
    }

    private static Step stepOver(Extent copy, byte[] run, int at, long offset) {
        return Block.possibleSizes(run, at)
                .boxed()
                .flatMap(size -> offsetAt(copy, run, at + size).map(next -> new Step(size, next - offset)).stream())
                .filter(step -> Block.isSoundWith(run, at, step.size(), (int) step.span()))
                .findFirst()
                .orElseGet(() -> new Step(Block.claimedSize(run, at, run.length - at), Block.claimedSpan(run, at)));
    }

    /** That of the sound block which starts there, or of the run's end. */
    private static Optional<Long> offsetAt(Extent copy, byte[] run, int at) {
        return at == copy.bytes()
                ? Optional.of(copy.next())
                : Optional.ofNullable(Block.parse(run, at, run.length)).map(Block::offset);
    }
}
