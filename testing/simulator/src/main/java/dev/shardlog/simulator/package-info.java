/**
 * Runs whole clusters of the shipped protocol code on one thread, in virtual time.
 *
 * <p>A {@link dev.shardlog.simulator.Simulation} builds a {@link dev.shardlog.simulator.SimCluster} from a seed, loads
 * it with {@link dev.shardlog.simulator.Clients}, and lets a {@link dev.shardlog.simulator.Nemesis} break it. The
 * {@link dev.shardlog.simulator.History} and the {@link dev.shardlog.simulator.ChainWatch} check the promises as events
 * happen. Once the faults stop, everything has to converge.
 *
 * <p>The nemesis draws from {@code Orders}, {@code ProcessFaults}, {@code NetworkFaults}, {@code DiskFaults}, {@code
 * ClockFaults} and {@code FleetChanges}. In a seed with indexers, the {@code ApiClients} uses the HTTP API and notes each answer
 * in the {@code ApiHistory}, which is judged at the end by a {@code IndexModel} of the log.
 */
package dev.shardlog.simulator;
