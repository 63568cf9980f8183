/**
 * The aggregations, a record each, which read themselves from OpenSearch's language and merge the indexers' results.
 *
 * <p>A new one needs its file here, a line each in {@code Aggregation} and {@code AggregationParser}, and its computing in
 * {@code dev.shardlog.index.aggregations}.
 */
package dev.shardlog.query.aggregations;
