/**
 * Everything that protocol code may touch outside itself.
 *
 * <p>A protocol class lives on one {@link dev.shardlog.runtime.Loop}, which gives it time, {@link dev.shardlog.runtime.Timings}, randomness and timers. It
 * talks through a {@link dev.shardlog.runtime.Network}, and stores through a {@link dev.shardlog.runtime.Disk} from a
 * {@link dev.shardlog.runtime.Worker}. All futures complete on the loop, so there are no locks. A real process and
 * the simulator each supply these, and so run the same code.
 *
 * <p>An expected error is a {@link dev.shardlog.runtime.Failure}. Any other exception that reaches the loop stops the
 * node.
 *
 * <p>The rest is built on those: a {@code Trigger} forms batches, {@code WorkerPool} and {@code Offload} spread work over
 * workers, {@code PeerHealth} suspects and forgives peers, {@code Hedge} asks another when one is slow, and {@code Wire}
 * encodes messages.
 */
package dev.shardlog.runtime;
