package dev.shardlog.broker.store;

import static java.util.Objects.requireNonNull;

import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** Streams bytes to a file in whole, aligned pages, as direct IO needs. It belongs to one worker. */
final class PageWriter {
    static final int PAGE_BYTES = Disk.DIRECT_ALIGNMENT;

    private static final byte[] ZEROS = new byte[PAGE_BYTES];

    private final ByteBuffer buffer;
    private Disk.@Nullable File file;
    private int bufferAt;

    PageWriter(int ioBytes) {
        buffer = alignedBuffer(ioBytes);
    }

    static ByteBuffer alignedBuffer(int bytes) {
        return ByteBuffer.allocateDirect(bytes + PAGE_BYTES - 1).alignedSlice(PAGE_BYTES);
    }

    static int roundUp(int position) {
        return Math.ceilDiv(position, PAGE_BYTES) * PAGE_BYTES;
    }

    /** Begins at the edge of a page. */
    void start(Disk.File target, int position) {
        file = target;
        bufferAt = position;
        buffer.clear();
    }

    int position() {
        return bufferAt + buffer.position();
    }

    void put(byte[] bytes) throws IOException {
        put(bytes, 0, bytes.length);
    }

    void put(byte[] bytes, int from, int to) throws IOException {
        for (int at = from; at < to; ) {
            int length = Math.min(to - at, buffer.remaining());
            buffer.put(bytes, at, length);
            at += length;
            if (!buffer.hasRemaining()) {
                drain();
            }
        }
    }

    /** Pads the last page and writes it, without syncing. Returns the position that follows. */
    int finish() throws IOException {
        buffer.put(ZEROS, 0, roundUp(buffer.position()) - buffer.position());
        if (buffer.position() > 0) {
            drain();
        }
        return bufferAt;
    }

    private void drain() throws IOException {
        int length = buffer.position();
        requireNonNull(file).write(bufferAt, buffer.flip());
        bufferAt += length;
        buffer.clear();
    }
}
