package dev.shardlog.cluster.feed;

import dev.shardlog.cluster.CheckedState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Rows;
import dev.shardlog.runtime.Wire;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * What one command changed, as the leader decided it. Logs and feeds carry patches and not commands, so no other node
 * runs a command's rules, and a release is free to change them. It is encoded once, and every answer shares the bytes.
 *
 * @param version that of the state that it makes, like {@code format} and {@code checksum}
 * @param rows the encoded {@link Rows}
 */
public record Patch(long version, int format, long checksum, byte[] rows) {
    /** A patch, and the state that it makes. */
    public record Step(Patch patch, CheckedState after) {}

    public static Step between(CheckedState before, ClusterState after) {
        byte[] rows = Wire.encode(Rows.between(before.state(), after), after.format());
        // What the others will decode is what counts, so the leader goes on from that too.
        CheckedState made = new Patch(after.version(), after.format(), 0, rows).applyTo(before);
        return new Step(new Patch(after.version(), after.format(), made.checksum(), rows), made);
    }

    /** The result has a checksum of its own, which is this patch's unless the copy differs from the leader's. */
    public CheckedState applyTo(CheckedState before) {
        return Wire.decode(rows, Rows.class).applyTo(before, version, format);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Patch patch
                && version == patch.version
                && format == patch.format
                && checksum == patch.checksum
                && Arrays.equals(rows, patch.rows);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(checksum);
    }
}
