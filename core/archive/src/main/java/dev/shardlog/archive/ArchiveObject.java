package dev.shardlog.archive;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Eras;
import dev.shardlog.cluster.Release;
import dev.shardlog.cluster.Seen;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.cluster.feed.Patch;
import dev.shardlog.cluster.feed.StatePieces;
import dev.shardlog.runtime.Bytes;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Supplier;

/**
 * One object of the archive: an image, which builds a state from nothing, or the change since the object before it.
 *
 * <pre>
 * | crc 4 | "SLMA" | layout 4 | number 8 | image 8 | version 8 | era 8 | format 4 | checksum 8 | length 4 | rows | length 4 | ...
 * </pre>
 *
 * @param image the number of the image that it builds on, which is its own if it is one
 * @param seen the point that its state has reached
 * @param patches at least one. Each has that state's version, format and checksum
 */
record ArchiveObject(long number, long image, Seen seen, List<Patch> patches) {
    private static final int MAGIC = 0x534c4d41;
    private static final int LAYOUT = 1;
    private static final int HEADER_BYTES = 56;

    static ArchiveObject imageOf(long number, ClusterState state) {
        return new ArchiveObject(
                number,
                number,
                Eras.seen(state),
                StatePieces.of(CheckedState.of(state)).stream()
                        .map(Supplier::get)
                        .toList());
    }

    /** The object after this one, which holds {@code before}. It is an image if the change is too large for one patch. */
    ArchiveObject next(ClusterState before, ClusterState after) {
        Patch patch = Patch.between(new CheckedState(before, checksum()), after).patch();
        return patch.rows().length > MetadataProtocol.MAX_PATCH_BYTES
                ? imageOf(number + 1, after)
                : new ArchiveObject(number + 1, image, Eras.seen(after), List.of(patch));
    }

    boolean isImage() {
        return image == number;
    }

    /** Empty if the result fails its checksum. */
    Optional<CheckedState> applyTo(CheckedState before) {
        CheckedState state = before;
        for (Patch patch : patches) {
            Release.CURRENT.requireKnown(patch.format());
            state = patch.applyTo(state);
        }
        return state.checksum() == checksum() ? Optional.of(state) : Optional.empty();
    }

    byte[] encode() {
        ByteBuffer out = ByteBuffer.allocate(HEADER_BYTES
                + patches.stream()
                        .mapToInt(patch -> Integer.BYTES + patch.rows().length)
                        .sum());
        out.putInt(0).putInt(MAGIC).putInt(LAYOUT).putLong(number).putLong(image);
        out.putLong(seen.version()).putLong(seen.era());
        out.putInt(patches.getFirst().format()).putLong(checksum());
        patches.forEach(patch -> out.putInt(patch.rows().length).put(patch.rows()));
        return Bytes.stamp(out.array());
    }

    /** Empty if the bytes are damaged. */
    static Optional<ArchiveObject> decode(byte[] bytes) {
        if (bytes.length <= HEADER_BYTES || !Bytes.isIntact(bytes)) {
            return Optional.empty();
        }
        ByteBuffer in = ByteBuffer.wrap(bytes).position(Bytes.CRC_BYTES);
        if (in.getInt() != MAGIC || in.getInt() != LAYOUT) {
            return Optional.empty();
        }
        long number = in.getLong();
        long image = in.getLong();
        Seen seen = new Seen(in.getLong(), in.getLong());
        int format = in.getInt();
        long checksum = in.getLong();
        List<Patch> patches = new ArrayList<>();
        while (in.hasRemaining()) {
            byte[] rows = new byte[in.getInt()];
            in.get(rows);
            patches.add(new Patch(seen.version(), format, checksum, rows));
        }
        return Optional.of(new ArchiveObject(number, image, seen, patches));
    }

    private long checksum() {
        return patches.getFirst().checksum();
    }
}
