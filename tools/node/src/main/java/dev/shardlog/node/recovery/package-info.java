/** Gives a {@link dev.shardlog.recovery.ClusterRecovery} real folders, sockets and a bucket. */
package dev.shardlog.node.recovery;
