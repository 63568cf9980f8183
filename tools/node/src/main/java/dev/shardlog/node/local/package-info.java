/** A whole cluster on one machine, with a process for each node. Start at {@code LocalCluster}. */
package dev.shardlog.node.local;
