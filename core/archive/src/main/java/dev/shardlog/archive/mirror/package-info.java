/**
 * Keeps a second bucket that is enough to start a cluster from. Each service of {@code objects} has a {@link
 * dev.shardlog.archive.mirror.MirrorKeeper}, and the one that holds the claim runs a {@link dev.shardlog.archive.mirror.MirrorRun}:
 * it takes a {@link dev.shardlog.archive.mirror.LogCut}, copies the log up to it, and stores a mark with the {@link
 * dev.shardlog.archive.mirror.MirroredSnapshots} that are whole by then. See journal/mirror.md.
 */
package dev.shardlog.archive.mirror;
