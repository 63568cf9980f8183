/** Applies a partition's writes, and keeps their outcomes. Start at {@code Applier}. */
package dev.shardlog.indexer.apply;
