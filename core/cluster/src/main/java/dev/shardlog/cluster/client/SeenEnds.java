package dev.shardlog.cluster.client;

import dev.shardlog.cluster.FileKind;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.backends.KnownEnds;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;

/**
 * Keeps the furthest {@link KnownEnds} that a node has seen in a file. Nothing waits for it, so it may say too little, but never too much.
 *
 * <pre>
 * | crc 4 | position 8, for each shard |
 * </pre>
 */
public final class SeenEnds {
    public static final String FILE = "seen-ends";

    private static final Duration GAP = Duration.ofSeconds(1);

    private final Loop loop;
    private final Metadata metadata;
    private final Disk disk;
    private final Worker worker;
    private KnownEnds stored;
    private long version;
    private boolean busy;

    private SeenEnds(Loop loop, Metadata metadata, Disk disk) {
        this.loop = loop;
        this.metadata = metadata;
        this.disk = disk;
        this.worker = loop.worker("seen-version");
        this.stored = read(disk);
    }

    /** Keeps the file up to date from now on. */
    public static void keep(Loop loop, Metadata metadata, Disk disk) {
        metadata.onChange(new SeenEnds(loop, metadata, disk)::update);
    }

    /** Gives {@link KnownEnds#NONE} if the file is missing or damaged. */
    public static KnownEnds read(Disk disk) {
        return new KnownEnds(SeenFiles.ends(disk));
    }

    private void update() {
        if (busy || version == metadata.state().version()) {
            return;
        }
        busy = true;
        version = metadata.state().version();
        KnownEnds before = stored;
        KnownEnds ends = before.max(KnownEnds.shownBy(metadata.state()));
        loop.after(
                ends.equals(before)
                        ? Done.now()
                        : worker.run(() -> write(ends, before.equals(KnownEnds.NONE)))
                                .thenRun(() -> stored = ends),
                () -> loop.schedule(GAP, () -> {
                    busy = false;
                    update();
                }));
    }

    private Done write(KnownEnds ends, boolean isNew) throws IOException {
        return SeenFiles.write(disk, FILE, FileKind.SEEN_ENDS, ends.positions(), isNew);
    }
}
