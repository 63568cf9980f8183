/**
 * Tells a replica which new fields the unapplied writes of other partitions may make. One indexer reads a partition's log for all
 * who ask, so a backlog is not read again by every replica that meets a new field.
 */
package dev.shardlog.indexer.claims;
