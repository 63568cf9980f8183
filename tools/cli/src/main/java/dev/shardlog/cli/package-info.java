/**
 * The {@code shardlog} command. {@link dev.shardlog.cli.Shardlog} lists the commands, and each is one class.
 *
 * <p>Those in {@code nodes} create and start processes, those in {@code operate} and {@code load} use only a cluster's
 * public HTTP API, and those here run scenarios and the build.
 */
package dev.shardlog.cli;
