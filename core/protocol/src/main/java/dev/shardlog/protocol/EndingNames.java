package dev.shardlog.protocol;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.Set;

/** Tells a writer that may be cut off from the metadata to log nothing new to these names until it knows this version of the {@link Aliases}. */
@WireName("writer.ending-names")
public record EndingNames(long aliases, Set<String> names) implements Request<Done> {}
