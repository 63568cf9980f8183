/** The shards that a writer owns, and the state of each. */
package dev.shardlog.writer.shard;
