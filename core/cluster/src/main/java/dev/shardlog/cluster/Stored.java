package dev.shardlog.cluster;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * A value that the metadata keeps for another part of the system without reading it, such as a field's type.
 *
 * @param version the state's version when it was written
 */
public record Stored(long version, byte[] bytes) {
    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Stored stored && version == stored.version && Arrays.equals(bytes, stored.bytes);
    }

    @Override
    public int hashCode() {
        return Long.hashCode(version);
    }
}
