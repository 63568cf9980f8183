/**
 * Reads shards from any node. A {@link dev.shardlog.reader.LogReader} follows a writer's memory at the tail, by
 * {@link dev.shardlog.reader.Fetch}, and reads the backends when it is behind. Its callers never see a join.
 */
package dev.shardlog.reader;
