/** Sees that a write is logged only where its index's name means what its sender meant. Start at {@code AliasFence}. */
package dev.shardlog.writer.names;
