/** Reads blocks from memory or the bucket. Start at {@code SegmentReader}. */
package dev.shardlog.objectlog.read;
