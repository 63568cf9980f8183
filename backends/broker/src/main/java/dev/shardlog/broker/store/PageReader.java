package dev.shardlog.broker.store;

import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * Reads a file in whole, aligned pages, and serves neighbouring requests from one read. A sector that cannot be read
 * gives zeros, and so fails a checksum like any other damage. It belongs to one worker.
 */
final class PageReader {
    private final ByteBuffer buffer;
    private Disk.@Nullable File loaded;
    private long bufferAt;
    private long unreadableLoads;

    PageReader(int ioBytes) {
        buffer = PageWriter.alignedBuffer(ioBytes);
    }

    byte[] read(Disk.File file, long position, int length, long aheadTo) throws IOException {
        byte[] bytes = new byte[length];
        read(file, position, ByteBuffer.wrap(bytes), aheadTo);
        return bytes;
    }

    /**
     * Fills {@code into}, but leaves alone the part that lies past the end of the file.
     *
     * @param aheadTo how far the caller is about to read
     */
    void read(Disk.File file, long position, ByteBuffer into, long aheadTo) throws IOException {
        long end = position + into.remaining();
        for (long at = position; at < end; ) {
            if (!holds(file, at)) {
                load(file, at, Math.max(end, aheadTo));
                if (!holds(file, at)) {
                    return;
                }
            }
            int from = (int) (at - bufferAt);
            int length = (int) Math.min(end - at, buffer.limit() - from);
            into.put(into.position(), buffer, from, length).position(into.position() + length);
            at += length;
        }
    }

    /** Reads part of a file, only to bring it into the page cache. */
    void skim(Disk disk, long id, int from, int to) throws IOException {
        try (Disk.File file = disk.open(DataFile.nameOf(id))) {
            for (int at = from; at < to; at += buffer.capacity()) {
                load(file, at, to);
            }
        }
    }

    /** Rises whenever a read meets a sector that cannot be read. */
    long unreadableLoads() {
        return unreadableLoads;
    }

    private boolean holds(Disk.File file, long position) {
        return file.equals(loaded) && position >= bufferAt && position < bufferAt + buffer.limit();
    }

    private void load(Disk.File file, long from, long to) throws IOException {
        loaded = file;
        bufferAt = from - from % PageWriter.PAGE_BYTES;
        buffer.clear().limit(PageWriter.roundUp((int) Math.min(to - bufferAt, buffer.capacity())));
        unreadableLoads += file.salvage(bufferAt, buffer) ? 0 : 1;
        buffer.flip();
    }
}
