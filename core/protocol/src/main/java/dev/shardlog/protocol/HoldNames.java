package dev.shardlog.protocol;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.Map;
import java.util.Set;

/**
 * Tells a writer, which may be cut off from the metadata, to log nothing new to these names until it knows this version of the
 * metadata. From that version on, the metadata says whether they are held.
 */
@WireName("writer.hold-names")
public record HoldNames(long version, Set<String> names) implements Request<HoldNames.Held> {
    /** Holds up no write, and so only shows who would hear. */
    public static final HoldNames NONE = new HoldNames(0, Set.of());

    /** @param shards by number, those whose earlier owners this writer has sealed */
    public record Held(Map<Integer, Owned> shards) {}

    /** @param next the position of the shard's next write */
    public record Owned(int epoch, long next) {}
}
