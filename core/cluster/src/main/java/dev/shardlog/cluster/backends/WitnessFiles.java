package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.FileKind;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.KeptFile;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;

/**
 * The {@link DurableEnds} on a witness's disk. Two files take all of them in turn, so a torn write costs nothing that was
 * confirmed. Every call blocks.
 *
 * <pre>
 * 0     4        8
 * | crc | length | ends |
 * </pre>
 *
 * <p>The checksum is that of their {@link FileKind}.
 */
public final class WitnessFiles {
    static final List<String> NAMES = List.of("witnessed-1", "witnessed-2");

    /** An empty file, which says that no note is missing that an earlier disk had. */
    private static final String CAUGHT_UP = "witnessing";

    private static final int HEADER_BYTES = 8;
    private static final int MAX_BYTES = 16 << 20;

    private final Disk disk;
    private final List<KeptFile> files;
    private int next;

    WitnessFiles(Disk disk) {
        this.disk = disk;
        this.files = NAMES.stream().map(name -> new KeptFile(disk, name)).toList();
    }

    /** What a disk tells a recovery. */
    public static KnownEnds positionsOn(Disk disk) {
        return endsOn(disk).positions();
    }

    public static DurableEnds endsOn(Disk disk) {
        try {
            return new DurableEnds().raise(read(disk, NAMES.getFirst())).raise(read(disk, NAMES.getLast()));
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
    }

    boolean hasCaughtUp() throws IOException {
        return disk.names().contains(CAUGHT_UP);
    }

    Done markCaughtUp() throws IOException {
        disk.replace(CAUGHT_UP, new byte[0]);
        return Done.DONE;
    }

    /** Call it first. A process that was killed may have left the newer file unsynced, and the older one is about to be overwritten. */
    DurableEnds load() throws IOException {
        for (String name : NAMES.stream().filter(disk.names()::contains).toList()) {
            if (read(disk, name).length == 0) {
                // A write to part of an unreadable sector would fail.
                disk.delete(name);
            } else {
                try (Disk.File file = disk.open(name)) {
                    file.sync();
                }
            }
            disk.syncFolder();
        }
        DurableEnds first = new DurableEnds().raise(read(disk, NAMES.getFirst()));
        DurableEnds second = new DurableEnds().raise(read(disk, NAMES.getLast()));
        next = first.isAsNewAs(second) ? 1 : 0;
        return first.raise(second.encode());
    }

    /** Empty if the file is missing or damaged. */
    private static byte[] read(Disk disk, String name) throws IOException {
        if (!disk.names().contains(name)) {
            return new byte[0];
        }
        try (Disk.File file = disk.open(name)) {
            byte[] bytes = new byte[Math.clamp(file.size(), HEADER_BYTES, MAX_BYTES)];
            file.salvage(0, ByteBuffer.wrap(bytes));
            int length = Bytes.getInt(bytes, Bytes.CRC_BYTES);
            return length >= HEADER_BYTES && length <= bytes.length && FileKind.WITNESSED.isIntact(bytes, length)
                    ? Arrays.copyOfRange(bytes, HEADER_BYTES, length)
                    : new byte[0];
        }
    }

    Done store(byte[] ends) throws IOException {
        int length = HEADER_BYTES + ends.length;
        byte[] bytes =
                ByteBuffer.allocate(length).putInt(0).putInt(length).put(ends).array();
        KeptFile file = files.get(next);
        if (!file.isAsLeft() && file.reopen().size() == 0) {
            disk.syncFolder();
        }
        file.store(0, FileKind.WITNESSED.stamp(bytes));
        next = 1 - next;
        return Done.DONE;
    }
}
