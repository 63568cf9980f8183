package dev.shardlog.client.api;

import org.jspecify.annotations.Nullable;

/**
 * The second bucket that the cluster keeps.
 *
 * @param folder where it lies in that bucket
 * @param lagMillis every write that was acknowledged longer ago than this is in it; null until it is whole
 * @param promoted whether another cluster has been made from it, so that this one no longer writes there
 * @param holdsCleanup false once it has been behind for too long
 */
public record MirrorView(
        String bucket, String folder, @Nullable Long lagMillis, boolean promoted, boolean holdsCleanup) {}
