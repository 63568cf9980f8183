package dev.shardlog.objectlog.read;

import dev.shardlog.loglet.Block;
import dev.shardlog.objectlog.format.Bundle;
import dev.shardlog.objectlog.service.ServiceMessages.ReadUploads;
import java.util.ArrayList;
import java.util.List;

/**
 * The blocks that a read asks for, out of stored blocks and bundles.
 *
 * @param storedPerByte what they took in the store
 */
public record Selection(byte[] joined, double storedPerByte) {
    public static Selection of(ReadUploads read, List<Block> stored) {
        List<Block> selected = new ArrayList<>();
        long bytes = 0;
        double storedBytes = 0;
        for (Block each : stored) {
            if (isWanted(read, each, bytes)) {
                List<Block> blocks = Bundle.open(each);
                double share = (double) each.size() / Block.sizeOf(blocks);
                for (Block block : blocks) {
                    if (isWanted(read, block, bytes)) {
                        selected.add(block);
                        bytes += block.size();
                        storedBytes += share * block.size();
                    }
                }
            }
        }
        return new Selection(Block.join(selected), bytes == 0 ? 1 : storedBytes / (double) bytes);
    }

    private static boolean isWanted(ReadUploads read, Block block, long bytesBefore) {
        return block.nextOffset() > read.offset() && block.offset() < read.limit() && bytesBefore < read.maxBytes();
    }
}
