/** What backends keep in the metadata. Start at {@code BackendRegistry}, which shows one backend its part. */
package dev.shardlog.cluster.backends;
