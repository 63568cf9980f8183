/**
 * A simulated host. A {@link dev.shardlog.testkit.World} runs any number of {@link dev.shardlog.testkit.SimNode}s on
 * one thread in virtual time, and draws every choice from one seed, so a run can be replayed.
 */
package dev.shardlog.testkit;
