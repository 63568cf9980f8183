/** Restores and reindexes: jobs that fill a new index from an old one, and outlive any node. Start at {@code JobPlanner}. */
package dev.shardlog.gateway.jobs;
