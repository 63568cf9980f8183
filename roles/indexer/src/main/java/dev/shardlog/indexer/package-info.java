/**
 * The indexer: it applies the log to Lucene, answers gets and searches, and keeps snapshots.
 *
 * <p>{@link dev.shardlog.indexer.Indexer} serves the requests, and has one {@code HostedPartition} for each of its
 * partitions. That gets its files through the package {@code recovery}, and then runs a {@code Replica}, which moves
 * writes from {@code log} through {@code apply} into the store that {@code search} reads.
 *
 * <p>What a write does is decided by {@code Effects}, and depends neither on time nor on when a refresh happens. The
 * package {@code upkeep} uploads the forms of {@code snapshot}, and {@code segments} shares work among the copies of a
 * zone. {@code claims} keeps new fields in the order of their writes across partitions.
 */
package dev.shardlog.indexer;
