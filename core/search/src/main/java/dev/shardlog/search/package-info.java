/**
 * Documents and search, as seen from outside an indexer. Nothing here knows Lucene.
 *
 * <p>Start at {@link dev.shardlog.search.SearchClient}, and at {@link dev.shardlog.search.Searching} for a search.
 * {@code SearchRequest} reads the request into a {@link dev.shardlog.search.Search}, with {@code QueryParser} and
 * {@code AggregationParser}. {@code Scatter} sends that to a replica of each {@link dev.shardlog.search.Partition}
 * ({@code Replicas} chooses and hedges), first to sum the {@link dev.shardlog.search.Statistics} if scores need them.
 * {@code Ranking} and {@code AggregationMerger} merge the answers. {@code Refreshes} keeps the positions that every
 * search must reflect.
 *
 * <p>{@link dev.shardlog.search.DocumentClient} gets documents, and finds each write's {@link dev.shardlog.search.Outcome}.
 * {@link dev.shardlog.search.IndexClient} creates and deletes indexes and aliases; {@link dev.shardlog.search.Names}
 * explains how replicas agree on which index a write belongs to.
 *
 * <p>{@link dev.shardlog.search.Mappings} keeps each {@link dev.shardlog.search.Field} in the metadata, where its type
 * is decided once. {@link dev.shardlog.search.Values} reads a value as its field's type, for documents and queries
 * alike.
 */
package dev.shardlog.search;
