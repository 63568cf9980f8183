/**
 * A member of the metadata store: Raft, by MicroRaft, over the {@link dev.shardlog.cluster.ClusterState}.
 *
 * <p>Start with {@link dev.shardlog.metadata.MetadataMember}, which lists every request that a member serves. A member
 * first waits at its {@code Gate}, because Raft trusts a disk and this system does not. The gate yields an
 * {@code Image}: a term, a snapshot and a log. The {@code MemberStore} keeps that image as {@code Change}s in one file of
 * {@code StoreFormat}.
 *
 * <p>{@code Consensus} and the {@code Raft*} classes are all that know the library. They give it the node's loop, clock,
 * network and disk, so it runs in the simulator too. On the leader the {@code Decider} turns each command into a
 * {@code Decision}, at most once by the {@code Sessions}. Committed ones go to the {@code Feed}, which applies their
 * patches and ships them to the other nodes.
 * On the leader, the {@code FailureDetector} turns heartbeats into verdicts, and {@code Fitness} takes shards from
 * writers that run but cannot write.
 */
package dev.shardlog.metadata;
