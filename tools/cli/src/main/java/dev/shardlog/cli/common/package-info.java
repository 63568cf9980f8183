/**
 * What commands share. Each is an {@code Action}, and finds its cluster through {@code ClusterFolder} or
 * {@code ClusterAccess}.
 */
package dev.shardlog.cli.common;
