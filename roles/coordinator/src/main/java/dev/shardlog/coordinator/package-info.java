/**
 * The coordinator role. It keeps no state: each round compares the metadata with what it should be, and proposes the
 * difference as commands that carry their own conditions. So a crash, a rerun or two coordinators at once all converge.
 *
 * <p>{@link dev.shardlog.coordinator.Coordinator} holds the timers, and every other class plans one kind of change.
 *
 * <ul>
 *   <li><b>Switch.</b> {@code Pacer} releases a plan's waves while its {@code Guard} is calm, and {@code Clearance} lets
 *       the released shards move.
 *   <li><b>Place.</b> {@code Balancer} spreads owners, by the weights that {@code Heat} finds. {@code ReplicaMover}
 *       spreads indexers' replicas, and {@code Departures} lets a removed node go.
 *   <li><b>Clean.</b> {@code Trimmer} drops old segments, and {@code Drainer} copies the rest off a backend.
 * </ul>
 */
package dev.shardlog.coordinator;
