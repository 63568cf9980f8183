/** Queues searches by token, and runs them on workers. Start at {@code Searches}. */
package dev.shardlog.indexer.search;
