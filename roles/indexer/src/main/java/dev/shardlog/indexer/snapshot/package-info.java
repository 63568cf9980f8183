/** A partition's snapshot as it is stored, and how it is read back. */
package dev.shardlog.indexer.snapshot;
