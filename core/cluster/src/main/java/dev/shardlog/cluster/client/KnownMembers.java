package dev.shardlog.cluster.client;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Seating;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Wire;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.List;
import java.util.stream.Stream;

/** Keeps the {@link Seating} in a node's folder, so that it finds the metadata after every member in its configuration has been replaced. */
public final class KnownMembers {
    private static final String FILE = "members";
    private static final int MAX_BYTES = 4096;

    private final Loop loop;
    private final Disk disk;
    private final Worker worker;
    private Seating stored;

    public KnownMembers(Loop loop, Disk disk) {
        this.loop = loop;
        this.disk = disk;
        this.worker = loop.worker("members");
        this.stored = read(disk);
    }

    /** The addresses to try at the start. */
    public List<Address> besides(List<Address> configured) {
        return Stream.concat(configured.stream(), stored.members().stream())
                .distinct()
                .toList();
    }

    public void follow(Metadata metadata) {
        metadata.onChange(() -> {
            // A recovery returns to the list in the members' configuration, and this node's may still be the first one.
            long version = Seating.versionIn(metadata.state());
            if (version != 0 && version != stored.version()) {
                stored = Seating.of(metadata.state());
                byte[] bytes = Wire.encode(stored);
                loop.detach(worker.run(() -> {
                    disk.replace(FILE, bytes);
                    return Done.DONE;
                }));
            }
        });
    }

    /** It has no checksum, since the handshake turns away whatever else is at a damaged address. */
    private static Seating read(Disk disk) {
        try {
            if (!disk.names().contains(FILE)) {
                return Seating.CONFIGURED;
            }
            try (Disk.File file = disk.open(FILE)) {
                byte[] bytes = new byte[(int) Math.min(file.size(), MAX_BYTES)];
                file.salvage(0, ByteBuffer.wrap(bytes));
                return Wire.decode(bytes, Seating.class);
            }
        } catch (Failure damaged) {
            return Seating.CONFIGURED;
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
    }
}
