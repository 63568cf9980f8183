/** Decides when and where a shard's log is cut, and commits the links. Start at {@code SegmentPolicy}. */
package dev.shardlog.writer.cuts;
