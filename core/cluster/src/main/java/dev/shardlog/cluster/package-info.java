/**
 * The cluster's shared state.
 *
 * <p>{@link dev.shardlog.cluster.ClusterState} is immutable, and changes only by a
 * {@link dev.shardlog.cluster.Command}. The metadata leader applies each command once, and the members agree on the
 * order of the resulting {@link dev.shardlog.cluster.feed.Patch}es. Every other node follows that order through
 * {@link dev.shardlog.cluster.Metadata}, applies the same patches to its own copy, and compares its {@code Checksum}.
 *
 * <p>A command changes a {@code Draft}, by the rules of {@code Roster} (who is a {@code Member}), {@code Ownership}
 * (which writer has a {@code Shard}), {@code ReplicaPlacement} (which indexers hold it) and {@code Plans} (how an order is
 * carried out).
 *
 * <p>The package {@code client} is a node's side, {@code feed} is how the state travels, {@code backends} shows a backend
 * its part, and {@code status} reads the cluster's condition.
 */
package dev.shardlog.cluster;
