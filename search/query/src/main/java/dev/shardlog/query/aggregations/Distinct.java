package dev.shardlog.query.aggregations;

import dev.shardlog.runtime.WireName;

/** What some documents give for a {@code cardinality}: the hashes of their values, or else a sketch of those. */
@WireName("Distinct")
public record Distinct(int exactUpTo, long[] hashes, byte[] sketch) implements Partial {}
