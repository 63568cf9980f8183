package dev.shardlog.index.files;

import static dev.shardlog.index.files.BlockSums.BLOCK_BYTES;

import java.io.IOException;

/** One reader's checked copy of a stretch of a file, for bytes that are not worth caching. It grows during a scan. */
final class ReadWindow {
    private static final int MAX_BYTES = 64 << 10;

    /** A merge passes over deleted documents, and is still a scan. */
    private static final int MAX_GAP_BYTES = 8 << 10;

    /** A new array for each document that a search reads would be a sixth of its garbage. */
    private static final ThreadLocal<ReadWindow> OF_THREAD = ThreadLocal.withInitial(ReadWindow::new);

    private byte[] bytes = new byte[0];
    private long start;
    private int count;

    /** Reads a stretch that is not part of a scan. */
    static void readOnce(CheckedFile file, long position, byte[] into, int from, int count) throws IOException {
        ReadWindow window = OF_THREAD.get();
        for (int done = 0; done < count; ) {
            window.count = 0;
            window.cover(file, position + done, count - done);
            int at = (int) (position + done - window.start);
            int piece = Math.min(count - done, window.count - at);
            System.arraycopy(window.bytes, at, into, from + done, piece);
            done += piece;
        }
    }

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
