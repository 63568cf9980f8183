/**
 * The contract between the virtual log and a backend. Start at {@link dev.shardlog.loglet.Loglet}.
 *
 * <p>A backend stores opaque {@link dev.shardlog.loglet.Block}s by segment and offset. It knows nothing of chains,
 * positions or producers; the little that it may know of the cluster is the {@link dev.shardlog.loglet.Registry}.
 */
package dev.shardlog.loglet;
