package dev.shardlog.node.faults;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/**
 * Replaces a node's impairment, unless one with a higher {@code version} has come first.
 *
 * @param fragile whether a {@link PowerLoss} may come. Being ready for one costs a read before each write
 */
@WireName("fault.impair")
public record Impair(long version, Impairment impairment, boolean fragile) implements Request<Done> {}
