/** An open copy of a partition, and the jobs that build and check its segments. Start at {@code Replica}. */
package dev.shardlog.indexer.replica;
