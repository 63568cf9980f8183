package dev.shardlog.protocol;

/** Where a durable write lies. The timestamp is in microseconds since 1970. */
public record Ack(int shard, long position, long timestamp) {}
