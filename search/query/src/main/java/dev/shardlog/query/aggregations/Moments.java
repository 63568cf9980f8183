package dev.shardlog.query.aggregations;

import dev.shardlog.runtime.WireName;

/** What some documents give for an {@code extended_stats}. */
@WireName("Moments")
public record Moments(Stats stats, double sumOfSquares) implements Partial {}
