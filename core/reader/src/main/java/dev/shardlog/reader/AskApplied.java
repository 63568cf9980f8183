package dev.shardlog.reader;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;

/** Asks an indexer for the position up to which it has applied a shard's log; 0 if it has no open copy. */
@WireName("indexer.ask-applied")
public record AskApplied(int shard) implements Request<Long> {}
