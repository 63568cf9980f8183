/**
 * What {@code shardlog recover} does, without its files, sockets and processes, so that the simulator runs it too.
 * {@link dev.shardlog.recovery.ClusterRecovery} takes the steps. {@link dev.shardlog.recovery.Sources} picks the state to go on
 * from, and {@link dev.shardlog.recovery.Assessment} says whether that is safe, and what it may lose.
 */
package dev.shardlog.recovery;
