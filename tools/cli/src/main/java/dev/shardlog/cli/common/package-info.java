/**
 * What commands share. Each is an {@code CliCommand}, and finds its cluster through {@code ClusterFolder} or
 * {@code ClusterAccess}.
 */
package dev.shardlog.cli.common;
