package dev.shardlog.objectlog.format;

import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.DamagedBlock;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Extents.Extent;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * The sound blocks of a damaged run. A record can pose as a block, so a damaged one is stepped over only by a size that
 * its {@linkplain DamagedBlock checksum proves}, or that a sound copy of it has.
 *
 * @param end the offset at which the search ended: the run's end, or that of a block whose size is unknown
 */
public record RunSalvage(List<Block> sound, long end) {
    /** How far a block reaches, in bytes and in offsets. */
    public record Step(int size, long span) {
        public Step(Block block) {
            this(block.size(), block.span());
        }
    }

    /** {@code known} has the steps of blocks that are sound elsewhere, by offset. */
    public static RunSalvage of(SegmentId segment, Extent copy, byte[] run, Map<Long, Step> known) {
        List<Block> blocks = new ArrayList<>();
        long next = copy.offset();
        int at = 0;
        while (run.length - at >= Block.HEADER_BYTES && next < copy.next()) {
            Block block = Block.parse(run, at, run.length);
            Step step = known.get(next);
            if (block != null && block.segment().equals(segment) && block.offset() == next) {
                blocks.add(block);
                step = new Step(block);
            } else if (step == null && block == null) {
                step = stepOver(copy, run, at, next);
            }
            if (step == null) {
                break;
            }
            at += step.size();
            next += step.span();
        }
        return new RunSalvage(blocks, next);
    }

    /** The consecutive blocks from the one that covers an offset. There are none if that one is not sound. */
    public List<Block> from(long offset) {
        List<Block> blocks = new ArrayList<>();
        long wanted = offset;
        for (Block block : sound) {
            if (block.offset() <= wanted && wanted < block.nextOffset()) {
                blocks.add(block);
                wanted = block.nextOffset();
            }
        }
        return blocks;
    }

    private static @Nullable Step stepOver(Extent copy, byte[] run, int at, long offset) {
        return DamagedBlock.possibleSizes(run, at, run.length - at)
                .boxed()
                .flatMap(size -> offsetAt(copy, run, at + size).map(next -> new Step(size, next - offset)).stream())
                .filter(step -> step.span() > 0 && DamagedBlock.has(run, at, step.size(), (int) step.span()))
                .findFirst()
                .orElse(null);
    }

    /** That of the sound block which starts there, or of the run's end. */
    private static Optional<Long> offsetAt(Extent copy, byte[] run, int at) {
        return at == copy.bytes()
                ? Optional.of(copy.next())
                : Optional.ofNullable(Block.parse(run, at, run.length)).map(Block::offset);
    }
}
