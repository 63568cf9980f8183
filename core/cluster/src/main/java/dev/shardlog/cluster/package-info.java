/**
 * The cluster's shared state.
 *
 * <p>{@link dev.shardlog.cluster.ClusterState} is immutable, and changes only by a
 * {@link dev.shardlog.cluster.Command}. The metadata members agree on the order of commands. Every other node follows
 * that order through {@link dev.shardlog.cluster.Metadata} and applies the same commands to its own copy, so a command
 * is also the delta.
 */
package dev.shardlog.cluster;
