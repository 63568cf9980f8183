package dev.shardlog.protocol;

/** A released write, as every reader of its shard sees it. */
public record LogRecord(long position, long timestamp, Write write) {}
