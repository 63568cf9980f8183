package dev.shardlog.query.aggregations;

/** What some documents give for one aggregation. */
public sealed interface Partial permits BucketHits, Buckets, Distinct, Moments, Stats {}
