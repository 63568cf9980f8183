/**
 * Takes calls between nodes round a failed link. {@link dev.shardlog.cluster.detour.NodeDetours} is the caller's end, and {@link
 * dev.shardlog.cluster.detour.NodeDetourServer} that of the node in between and of the one that answers.
 */
package dev.shardlog.cluster.detour;
