package dev.shardlog.runtime;

import static java.util.Objects.requireNonNull;

import java.io.IOException;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/**
 * A small file that is synced many times a second, and so stays open. What is synced to a file that has lost its name is lost too, so ask
 * {@link #isAsLeft} before each {@link #store}. Every call blocks.
 */
public final class KeptFile {
    private final Disk disk;
    private final String name;
    private Disk.@Nullable File file;

    /** What the name should lead to. */
    private Disk.@Nullable Status left;

    public KeptFile(Disk disk, String name) {
        this.disk = disk;
        this.name = name;
    }

    /** False if it is not open, or has been deleted, replaced or resized since the last store. Then {@link #reopen} it. */
    public boolean isAsLeft() throws IOException {
        return left != null && left.equals(disk.status(name));
    }

    /** Opens what has the name now, and creates it if nothing has. The result is not to be closed. */
    public Disk.File reopen() throws IOException {
        left = null;
        if (file != null) {
            file.close();
            file = null;
        }
        // In this order, a file that takes the name in between is noticed next time.
        Disk.Status named = disk.status(name);
        file = disk.open(name);
        left = named;
        return file;
    }

    /** Writes and syncs. */
    public void store(long offset, byte[] bytes) throws IOException {
        Disk.File open = requireNonNull(file);
        Disk.Status before = left;
        left = null;
        open.write(offset, ByteBuffer.wrap(bytes));
        open.sync();
        if (before != null) {
            left = new Disk.Status(before.identity(), Math.max(before.size(), offset + bytes.length));
        }
    }
}
