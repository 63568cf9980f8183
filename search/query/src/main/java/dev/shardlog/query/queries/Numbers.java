package dev.shardlog.query.queries;

import dev.shardlog.runtime.WireName;

/** Numbers in the form of {@code Values#number}. */
@WireName("Numbers")
public record Numbers(String path, Access access, long[] values) implements Query {}
