/**
 * How the state travels: the requests that members serve, the {@code Patch} of each command, and a whole state in
 * pieces.
 */
package dev.shardlog.cluster.feed;
