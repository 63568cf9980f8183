package dev.shardlog.cluster.client;

import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.FileKind;
import dev.shardlog.cluster.Seen;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.List;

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
        List<Long> fields = SeenFiles.version(disk);
        return new Seen(fields.get(0), fields.get(1));
    }

    /** The latest {@linkplain ArchiveState#debt debt} that the node has noted, or 0. */
    public static long readDebt(Disk disk) {
        return SeenFiles.version(disk).get(2);
    }

    /** The version that the node knows the archive to have reached, or 0. */
    public static long readArchived(Disk disk) {
        return SeenFiles.version(disk).get(3);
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
        return SeenFiles.write(
                disk, FILE, FileKind.SEEN_VERSION, List.of(seen.version(), seen.era(), debt, archived), isNew);
    }
}
