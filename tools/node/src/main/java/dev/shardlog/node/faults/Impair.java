package dev.shardlog.node.faults;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;

/** Replaces a node's impairment, unless one with a higher {@code version} has come first. */
public record Impair(long version, Impairment impairment) implements Request<Done> {}
