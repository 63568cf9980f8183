package dev.shardlog.runtime;

/** Has a node read its bucket now, and fails if it cannot. Its {@link Condition} tells of an outage only many seconds later. */
@WireName("bucket.try")
public record TryBucket() implements Request<Done> {}
