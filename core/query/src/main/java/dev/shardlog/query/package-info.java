/**
 * Documents and search, as seen from outside an indexer. Nothing here knows Lucene.
 *
 * <p>Start at {@link dev.shardlog.query.SearchClient}, and at {@link dev.shardlog.query.Searching} for a search.
 * {@code SearchRequest} reads the request into the records of the package {@code query}. {@code Scatter} sends those to
 * a replica of each {@link dev.shardlog.cluster.Partition} ({@code ReplicaSelector} chooses and hedges), first to sum the
 * statistics if scores need them. {@code Ranking} merges the hits. {@code Refreshes} keeps the positions that every
 * search must reflect.
 *
 * <p>{@link dev.shardlog.query.DocumentClient} gets documents, through {@code Gets}, and finds each write's
 * {@link dev.shardlog.documents.writes.Outcome}. {@link dev.shardlog.query.IndexClient} creates and deletes indexes and aliases,
 * which the package {@code mapping} keeps.
 */
package dev.shardlog.query;
