/**
 * What a search asks, as records that were checked against the mappings and travel to the indexers. Start at
 * {@link dev.shardlog.query.model.Search}.
 *
 * <p>{@code QueryParser} and {@code AggregationParser} read OpenSearch's language into them, and
 * {@code AggregationMerger} adds up the indexers' buckets.
 */
package dev.shardlog.query.model;
