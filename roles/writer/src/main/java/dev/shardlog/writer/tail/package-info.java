/** Serves readers the newest released batches. Start at {@code TailServer}. */
package dev.shardlog.writer.tail;
