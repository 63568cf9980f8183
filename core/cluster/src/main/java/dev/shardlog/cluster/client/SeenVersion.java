package dev.shardlog.cluster.client;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.Seen;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.Arrays;

/**
 * Keeps the newest version of the metadata that a node has seen, so that its next run takes no
 * metadata that lacks it. Nothing waits for the file, so it may say too little, but never too much.
 *
 * <pre>
 * | crc 4 | version 8 | its era 8 | debt 8 | archived version 8 |
 * | crc 4 | version 8 | unused 8 |               up to 0.4.0, whose versions are of era 0
 * </pre>
 */
public final class SeenVersion {
    public static final String FILE = "seen-version";

    private static final int OLD_BYTES = Bytes.CRC_BYTES + 2 * Long.BYTES;
    private static final int BYTES = OLD_BYTES + 2 * Long.BYTES;
    private static final Duration GAP = Duration.ofSeconds(1);
    /** A lone member has no other check on its disk. */
    private static final Duration GAP_FOR_LONE_MEMBER = Duration.ofMillis(50);

    private final Loop loop;
    private final MetadataClient metadata;
    private final Disk disk;
    private final Worker worker;
    private Seen stored;
    private long latestDebt;
    private boolean busy;

    private SeenVersion(Loop loop, MetadataClient metadata, Disk disk, Seen stored) {
        this.loop = loop;
        this.metadata = metadata;
        this.disk = disk;
        this.worker = loop.worker("seen-version");
        this.stored = stored;
        this.latestDebt = readDebt(disk);
        metadata.setDebtOnDisk(0);
    }

    /** Keeps the file up to date from now on, and tells the client which debt it has. Returns what earlier runs left in it. */
    public static Seen keep(Loop loop, MetadataClient metadata, Disk disk) {
        Seen earlier = read(disk);
        metadata.onChange(new SeenVersion(loop, metadata, disk, earlier)::update);
        return earlier;
    }

    /** Gives {@link Seen#NOTHING} if the file is missing or damaged. */
    public static Seen read(Disk disk) {
        byte[] bytes = contents(disk);
        ByteBuffer fields = ByteBuffer.wrap(bytes).position(Bytes.CRC_BYTES);
        if (Bytes.isIntact(bytes)) {
            return new Seen(fields.getLong(), fields.getLong());
        }
        return Bytes.isIntact(Arrays.copyOf(bytes, OLD_BYTES)) ? new Seen(fields.getLong(), 0) : Seen.NOTHING;
    }

    /** The latest {@linkplain ArchiveState#debt debt} that the node has noted, or 0. */
    public static long readDebt(Disk disk) {
        return readField(disk, OLD_BYTES);
    }

    /** The version that the node knows the archive to have reached, or 0. */
    public static long readArchived(Disk disk) {
        return readField(disk, OLD_BYTES + Long.BYTES);
    }

    private static long readField(Disk disk, int offset) {
        byte[] bytes = contents(disk);
        return Bytes.isIntact(bytes) ? Bytes.getLong(bytes, offset) : 0;
    }

    private static byte[] contents(Disk disk) {
        byte[] bytes = new byte[BYTES];
        try {
            if (disk.names().contains(FILE)) {
                try (Disk.File file = disk.open(FILE)) {
                    file.salvage(0, ByteBuffer.wrap(bytes));
                }
            }
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
        return bytes;
    }

    private void update() {
        Seen seen = metadata.seen();
        if (busy || seen.equals(stored)) {
            return;
        }
        busy = true;
        latestDebt = Math.max(latestDebt, ArchiveState.debt(metadata.state()));
        long debt = latestDebt;
        long archived = ArchiveState.of(metadata.state()).archivedVersion();
        boolean isNew = stored.equals(Seen.NOTHING);
        loop.after(
                worker.run(() -> write(seen, debt, archived, isNew)).thenRun(() -> {
                    stored = seen;
                    metadata.setDebtOnDisk(debt);
                }),
                () -> loop.schedule(metadata.members().size() == 1 ? GAP_FOR_LONE_MEMBER : GAP, () -> {
                    busy = false;
                    update();
                }));
    }

    private Done write(Seen seen, long debt, long archived, boolean isNew) throws IOException {
        byte[] bytes = ByteBuffer.allocate(BYTES)
                .putInt(0)
                .putLong(seen.version())
                .putLong(seen.era())
                .putLong(debt)
                .putLong(archived)
                .array();
        try (Disk.File file = disk.open(FILE)) {
            file.write(0, ByteBuffer.wrap(Bytes.stamp(bytes)));
            file.sync();
        }
        if (isNew) {
            disk.syncFolder();
        }
        return Done.DONE;
    }
}
