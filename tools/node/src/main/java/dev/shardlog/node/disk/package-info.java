/**
 * Tells health about a disk that limps or hangs, for every role that has one. {@link dev.shardlog.node.disk.DiskMonitor}
 * judges the calls that {@code TimedDisk} reports, and {@code DiskProbe} makes some when the role does not.
 */
package dev.shardlog.node.disk;
