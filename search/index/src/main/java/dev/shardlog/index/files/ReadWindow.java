package dev.shardlog.index.files;

import static dev.shardlog.index.files.BlockSums.BLOCK_BYTES;

import java.io.IOException;

/** One reader's checked copy of a stretch of a file, for bytes that are not worth caching. It grows during a scan. */
final class ReadWindow {
    private static final int MAX_BYTES = 64 << 10;

    /** A merge passes over deleted documents, and is still a scan. */
    private static final int MAX_GAP_BYTES = 8 << 10;

    private byte[] bytes = new byte[0];
    private long start;
    private int count;

    /** Makes it hold the byte at {@code position}. If that takes a read, it tries for {@code wanted} bytes. */
    void cover(CheckedFile file, long position, int wanted) throws IOException {
        boolean ahead = position >= start;
        if (ahead && position < start + count) {
            return;
        }
        int readAhead = ahead && position < start + count + MAX_GAP_BYTES ? 2 * count : 0;
        start = position - position % BLOCK_BYTES;
        long blocks = Math.ceilDiv(position - start + Math.max(wanted, readAhead), BLOCK_BYTES);
        int size = (int) Math.min(Math.min(blocks * BLOCK_BYTES, MAX_BYTES), file.length() - start);
        if (bytes.length < size) {
            bytes = new byte[size];
        }
        // It is empty for as long as it holds unchecked bytes.
        count = 0;
        file.readBlocks(start, bytes, size);
        count = size;
    }

    byte[] bytes() {
        return bytes;
    }

    long start() {
        return start;
    }

    int count() {
        return count;
    }
}
