/**
 * One partition's Lucene index. Start at {@code Store}, which takes a {@code Batch} on each refresh and gives out
 * views.
 *
 * <p>{@code Schema} says how documents lie in it, and {@code Notes} what a shard remembers beside them. A
 * {@code DocumentWalker} reads a document against its mapping, and a {@code JsonObject} changes one without touching
 * its other bytes.
 */
package dev.shardlog.indexer.store;
