/** Moves a cluster to another bucket. The command {@code move-bucket} runs it, as a client of the metadata. */
package dev.shardlog.metadata.move;
