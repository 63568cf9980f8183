/**
 * The broker backend: three copies of each block, two syncs to confirm it, and no leader.
 *
 * <p><b>On a writer or a reader</b>, start at {@link dev.shardlog.broker.BrokerBackend}. {@code Placements} chooses
 * brokers, avoiding the {@code SuspectBrokers}. The {@code Outbox} packs every segment's blocks into a {@code AppendPayload} for each
 * {@code BrokerLink}, and a {@code QuorumAppender} counts the answers. To end a segment whose writer is gone, a
 * {@code Poll} seals it, the {@code Evidence} says where its tail is, and {@code TailRepair} makes that tail durable. A
 * {@code CopyReader} reads from any holder.
 *
 * <p><b>On a broker</b>, start at {@link dev.shardlog.broker.Broker}. Its {@code AppendGuard} keeps the seals, its
 * {@link dev.shardlog.broker.store.BlockStore} the blocks, and its {@code Reconciler} and {@code Refill} bring every ended
 * segment to three copies. Where a read fails, a {@code Census} finds who has what is left. The {@code Relocator} moves
 * segments off brokers that are lost or leaving.
 */
package dev.shardlog.broker;
