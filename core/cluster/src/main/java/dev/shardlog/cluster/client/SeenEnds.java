package dev.shardlog.cluster.client;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.backends.KnownEnds;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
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
    private static final int MAX_BYTES = 1 << 20;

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
        try {
            if (!disk.names().contains(FILE)) {
                return KnownEnds.NONE;
            }
            try (Disk.File file = disk.open(FILE)) {
                byte[] bytes = new byte[Math.clamp(file.size(), Bytes.CRC_BYTES, MAX_BYTES)];
                file.salvage(0, ByteBuffer.wrap(bytes));
                return Bytes.isIntact(bytes)
                        ? KnownEnds.decode(ByteBuffer.wrap(bytes).position(Bytes.CRC_BYTES))
                        : KnownEnds.NONE;
            }
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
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

    /** A file that was missing or damaged is made anew, since its length is part of it. */
    private Done write(KnownEnds ends, boolean isNew) throws IOException {
        byte[] positions = ends.encode();
        byte[] bytes = ByteBuffer.allocate(Bytes.CRC_BYTES + positions.length)
                .putInt(0)
                .put(positions)
                .array();
        if (isNew && disk.names().contains(FILE)) {
            disk.delete(FILE);
        }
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
