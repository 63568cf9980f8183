package dev.shardlog.index.files;

import dev.shardlog.runtime.Bytes;
import java.util.Arrays;
import java.util.zip.CRC32C;
import org.apache.lucene.util.ArrayUtil;

/** A file's length, and the CRC-32C of each of its blocks. The last block may be short. */
final class BlockSums {
    /** Small, since reading one document checks all the blocks that it touches. */
    static final int BLOCK_BYTES = 2048;

    private final int[] sums;
    private final long length;

    private BlockSums(int[] sums, long length) {
        this.sums = sums;
        this.length = length;
    }

    long length() {
        return length;
    }

    /** Whether these are the file's whole blocks from {@code position}, which is where one starts. */
    boolean match(long position, byte[] bytes, int count) {
        int block = (int) (position / BLOCK_BYTES);
        for (int at = 0; at < count; at += BLOCK_BYTES) {
            if (Bytes.crc32c(bytes, at, Math.min(BLOCK_BYTES, count - at)) != sums[block++]) {
                return false;
            }
        }
        return true;
    }

    /** Takes a file's bytes in order, in pieces of any size. */
    static final class Builder {
        private final CRC32C block = new CRC32C();
        private int[] sums = new int[1];
        private int blocks;
        private long length;

        void add(byte[] bytes, int offset, int count) {
            for (int done = 0; done < count; ) {
                int piece = Math.min(count - done, BLOCK_BYTES - (int) (length % BLOCK_BYTES));
                block.update(bytes, offset + done, piece);
                done += piece;
                length += piece;
                if (length % BLOCK_BYTES == 0) {
                    endBlock();
                }
            }
        }

        BlockSums build() {
            if (length > (long) blocks * BLOCK_BYTES) {
                endBlock();
            }
            return new BlockSums(Arrays.copyOf(sums, blocks), length);
        }

        private void endBlock() {
            sums = ArrayUtil.grow(sums, blocks + 1);
            sums[blocks++] = (int) block.getValue();
            block.reset();
        }
    }
}
