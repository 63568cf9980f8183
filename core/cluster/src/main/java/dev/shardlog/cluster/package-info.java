/**
 * The cluster's shared state.
 *
 * <p>{@link dev.shardlog.cluster.ClusterState} is immutable, and changes only by a
 * {@link dev.shardlog.cluster.Command}. The metadata leader applies each command once, and the members agree on the
 * order of the resulting {@link dev.shardlog.cluster.Patch}es. Every other node follows that order through
 * {@link dev.shardlog.cluster.Metadata}, applies the same patches to its own copy, and compares its {@code Checksum}.
 *
 * <p>A command changes a {@code Draft}, by the rules of {@code Roster} (who is a {@code Member}), {@code Ownership}
 * (which writer has a {@code Shard}), {@code ReplicaAssignment} (which indexers hold it) and {@code Plans} (how an order is
 * carried out).
 *
 * <p>On a node, {@code MetadataClient} keeps a {@code StateCopy}, fed by the members or by the relay that the
 * {@code FeedTree} names. {@code Membership} joins and sends heartbeats, and {@code BackendRegistry} shows a backend
 * its part.
 */
package dev.shardlog.cluster;
