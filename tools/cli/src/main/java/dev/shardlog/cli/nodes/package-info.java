/**
 * Commands that write nodes' folders, and start and stop their processes.
 */
package dev.shardlog.cli.nodes;
