/**
 * Runs whole clusters of the shipped protocol code on one thread, in virtual time.
 *
 * <p>A {@link dev.shardlog.simulator.Simulation} builds a {@link dev.shardlog.simulator.SimCluster} from a seed, loads
 * it with {@link dev.shardlog.simulator.Clients}, and lets a {@link dev.shardlog.simulator.Nemesis} break it. The
 * {@link dev.shardlog.simulator.History} and the {@link dev.shardlog.simulator.ChainWatch} check the promises as events
 * happen. Once the faults stop, everything has to converge.
 */
package dev.shardlog.simulator;
