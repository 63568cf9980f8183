package dev.shardlog.protocol;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.Map;
import java.util.Set;

/** Tells a writer, which may be cut off from the metadata, to log nothing new to these names until it knows this version of the {@link Aliases}. */
@WireName("writer.ending-names")
public record EndingNames(long aliases, Set<String> names) implements Request<EndingNames.Heard> {
    /** Holds up no write, and so only shows who would hear. */
    public static final EndingNames NONE = new EndingNames(0, Set.of());

    /** @param epochs by shard, for those whose earlier owners this writer has sealed */
    public record Heard(Map<Integer, Integer> epochs) {}
}
