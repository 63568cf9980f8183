/** Uploads, checks and deletes snapshots. Start at {@code Snapshots}. */
package dev.shardlog.indexer.upkeep;
