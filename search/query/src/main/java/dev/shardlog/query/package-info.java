/**
 * Documents and search, as seen from outside an indexer. Nothing here knows Lucene.
 *
 * <p>Start at {@link dev.shardlog.query.SearchClient}, and at {@link dev.shardlog.query.Searching} for a search.
 * {@code SearchRequest} reads the request into the records of {@code queries}, {@code aggregations} and {@code hits}.
 * {@code Scatter} sends those to a replica of each partition, and {@code Ranking} merges the hits. Most searches take
 * one round. Those whose scores cannot be worked out afterwards first sum the partitions' statistics.
 *
 * <p>The package {@code routing} chooses replicas, {@code reads} gets documents and outcomes, and {@code names}
 * creates and deletes indexes and aliases.
 */
package dev.shardlog.query;
