/** Rebuilding an index as it was at an earlier instant, for a restore or a reindex. Start at {@code Replays}. */
package dev.shardlog.indexer.replay;
