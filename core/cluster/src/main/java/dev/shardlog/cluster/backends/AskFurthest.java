package dev.shardlog.cluster.backends;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;

/** Asks an indexer for the furthest position that its copies of a shard have applied. It fails transiently while one is not open. */
@Since(6)
@WireName("indexer.ask-furthest")
public record AskFurthest(int shard) implements Request<Long> {}
