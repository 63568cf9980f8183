package dev.shardlog.cluster.client;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.FileKind;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Seating;
import dev.shardlog.cluster.Voters;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Bytes;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Wire;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;

/**
 * Keeps the {@link Seating} in a node's folder, so that it finds the metadata after every member in its configuration has been replaced.
 * From {@link Voters#LEVEL} on, the file begins with the checksum of its {@link FileKind}. One that is damaged is ignored, and written again.
 */
public final class KnownMembers {
    private static final String FILE = "members";
    private static final int MAX_BYTES = 4096;

    private final Loop loop;
    private final Disk disk;
    private final Worker worker;
    private final Seating found;
    private Seating latest;
    private byte[] onDisk;
    private int format;

    public KnownMembers(Loop loop, Disk disk) {
        this.loop = loop;
        this.disk = disk;
        this.worker = loop.worker("members");
        this.onDisk = read(disk);
        this.found = decode(onDisk);
        this.latest = Seating.CONFIGURED;
    }

    /** The addresses to try at the start. */
    public List<Address> besides(List<Address> configured) {
        return Stream.concat(configured.stream(), found.members().stream())
                .distinct()
                .toList();
    }

    /** Those that a node remembers, which may be running. This blocks. */
    public static List<Address> on(Disk disk) {
        return decode(read(disk)).members();
    }

    public void follow(Metadata metadata) {
        metadata.onChange(() -> {
            // A recovery by 0.7.0 returns to the list in the members' configuration, and this node's may still be the
            // first one.
            ClusterState state = metadata.state();
            long version = Seating.versionIn(state);
            if (version != 0 && (version != latest.version() || state.format() != format)) {
                latest = Seating.of(state);
                format = state.format();
                store(encode(latest, format));
            }
        });
    }

    private void store(byte[] bytes) {
        if (!Arrays.equals(bytes, onDisk)) {
            onDisk = bytes;
            loop.detach(worker.run(() -> {
                disk.replace(FILE, bytes);
                return Done.DONE;
            }));
        }
    }

    static byte[] encode(Seating seating, int format) {
        byte[] plain = Wire.encode(seating);
        return format < Voters.LEVEL
                ? plain
                : FileKind.MEMBERS.stamp(ByteBuffer.allocate(Bytes.CRC_BYTES + plain.length)
                        .putInt(0)
                        .put(plain)
                        .array());
    }

    /** Damage to a file without a checksum may give a wrong address. The handshake turns away whatever else is there. */
    private static Seating decode(byte[] bytes) {
        boolean isChecked = bytes.length > Bytes.CRC_BYTES && FileKind.MEMBERS.isIntact(bytes, bytes.length);
        try {
            Seating seating = Wire.decode(
                    Arrays.copyOfRange(bytes, isChecked ? Bytes.CRC_BYTES : 0, bytes.length), Seating.class);
            return new Seating(seating.version(), seating.term(), List.copyOf(seating.members()), List.of());
        } catch (RuntimeException damaged) {
            // Such bytes may also decode to a record with a null in it.
            return Seating.CONFIGURED;
        }
    }

    private static byte[] read(Disk disk) {
        try {
            if (!disk.names().contains(FILE)) {
                return new byte[0];
            }
            try (Disk.File file = disk.open(FILE)) {
                byte[] bytes = new byte[(int) Math.min(file.size(), MAX_BYTES)];
                file.salvage(0, ByteBuffer.wrap(bytes));
                return bytes;
            }
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
    }
}
