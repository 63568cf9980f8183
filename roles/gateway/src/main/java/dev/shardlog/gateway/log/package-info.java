/**
 * The log's own API: numbered appends, a shard's records, where the shards are, and the consumers that cleanup waits
 * for.
 */
package dev.shardlog.gateway.log;
