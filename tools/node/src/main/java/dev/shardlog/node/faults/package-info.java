/**
 * Faults that only a node itself can imitate. None of this is installed unless its configuration has
 * {@code allow_faults}, and its requests need the nodes' secret.
 *
 * <p>{@link dev.shardlog.node.faults.FaultInjector} wraps each loop's clock and network and the S3 client, which obey
 * the latest {@link dev.shardlog.node.faults.Impair}. {@link dev.shardlog.node.faults.FragileDisk} remembers how to undo
 * whatever has not been synced, until a {@link dev.shardlog.node.faults.PowerLoss}.
 */
package dev.shardlog.node.faults;
