package dev.shardlog.metadata;

import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;

/** Reads a file in whole sectors, as one that is open past the page cache needs. */
final class SectorReader {
    private static final int WINDOW_BYTES = 64 << 10;

    private final Disk.File file;
    private final long size;
    private final ByteBuffer window;
    private long windowAt = -1;
    private boolean unreadable;

    /** The arena holds its buffer. */
    SectorReader(Disk.File file, Arena arena) throws IOException {
        this.file = file;
        this.size = file.size();
        this.window = arena.allocate(WINDOW_BYTES, Disk.DIRECT_ALIGNMENT).asByteBuffer();
    }

    long size() {
        return size;
    }

    /** Whether some read so far has met a sector that cannot be read. */
    boolean metUnreadable() {
        return unreadable;
    }

    /** Gives zeros for what cannot be read, and for what lies beyond the end. */
    byte[] read(long offset, int length) throws IOException {
        byte[] bytes = new byte[length];
        for (long at = offset, end = Math.min(size, offset + length); at < end; ) {
            int inWindow = (int) (at % WINDOW_BYTES);
            if (at - inWindow != windowAt) {
                windowAt = at - inWindow;
                unreadable |= !file.salvage(windowAt, window.clear());
            }
            int count = (int) Math.min(end - at, WINDOW_BYTES - inWindow);
            window.get(inWindow, bytes, (int) (at - offset), count);
            at += count;
        }
        return bytes;
    }
}
