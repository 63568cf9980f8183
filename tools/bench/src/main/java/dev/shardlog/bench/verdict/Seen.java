package dev.shardlog.bench.verdict;

import dev.shardlog.protocol.Write;

/** A record as a consumer receives it. */
public record Seen(long position, long timestamp, String segment, String backend, Write write) {}
