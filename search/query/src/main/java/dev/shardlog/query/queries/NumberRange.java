package dev.shardlog.query.queries;

import dev.shardlog.runtime.WireName;

/** Numbers in the form of {@code Values#number}, with both ends included. */
@WireName("NumberRange")
public record NumberRange(String path, Access access, long from, long to) implements Query {}
