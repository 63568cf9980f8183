package dev.shardlog.node;

import dev.shardlog.cluster.FileKind;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.util.concurrent.TimeUnit;

/**
 * Tells a data folder from a copy of its files, by the birth time of its lock file. A copy may be a move or a backup, so it is only a
 * reason to check. A volume's snapshot passes for the original, and so does a copy over the old files. Every call blocks.
 *
 * <pre>
 * | crc 4 | birth time in nanoseconds 8 |
 * </pre>
 */
public final class FolderStamp {
    static final String FILE = "stamp";

    private static final int BYTES = Bytes.CRC_BYTES + Long.BYTES;

    private final Disk top;
    private final long bornNs;

    /** A file system with no birth times gives that of the last write, and nothing writes to the lock file. */
    FolderStamp(Disk top, Path lock) throws IOException {
        this.top = top;
        this.bornNs = Files.readAttributes(lock, BasicFileAttributes.class)
                .creationTime()
                .to(TimeUnit.NANOSECONDS);
    }

    /** False if the stamp is missing or damaged. */
    public boolean showsCopy() throws IOException {
        if (!top.names().contains(FILE)) {
            return false;
        }
        byte[] bytes = new byte[BYTES];
        try (Disk.File file = top.open(FILE)) {
            file.salvage(0, ByteBuffer.wrap(bytes));
        }
        return FileKind.FOLDER_STAMP.isIntact(bytes, BYTES) && Bytes.getLong(bytes, Bytes.CRC_BYTES) != bornNs;
    }

    /** Makes this folder the original. */
    public Done renew() throws IOException {
        byte[] bytes = ByteBuffer.allocate(BYTES).putInt(0).putLong(bornNs).array();
        top.replace(FILE, FileKind.FOLDER_STAMP.stamp(bytes));
        return Done.DONE;
    }
}
