/**
 * The {@code shardlog} command. {@link dev.shardlog.cli.Shardlog} lists the commands, and each is one class. Those
 * that talk to a cluster find it through {@code ClusterAccess}, and use only its public HTTP API.
 */
package dev.shardlog.cli;
