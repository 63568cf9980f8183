/** Opens a partition from its own files, a peer's, a snapshot or the log. Start at {@code Recovery}. */
package dev.shardlog.indexer.recovery;
