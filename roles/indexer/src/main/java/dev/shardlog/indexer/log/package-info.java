/** The log as an indexer reads it. Start at {@code LogSource}. */
package dev.shardlog.indexer.log;
