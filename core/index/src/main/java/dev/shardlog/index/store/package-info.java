/**
 * One partition's Lucene index. Start at {@code IndexStore}, which takes a {@code RefreshBatch} on each refresh and gives out
 * views.
 *
 * <p>{@code Schema} says how documents lie in it, and {@code Notes} what a shard remembers beside them. A
 * {@code DocumentWalker} reads a document against its mapping, and a {@code JsonObject} changes one without touching
 * its other bytes.
 *
 * <p>The {@code Drafter} turns a batch's documents into a segment. A {@code Lookup} finds one by its key, and skips the
 * segments that a {@code KeyFilter} rules out.
 */
package dev.shardlog.index.store;
