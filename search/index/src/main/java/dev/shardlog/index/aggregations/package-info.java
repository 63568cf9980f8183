/**
 * Computes aggregations. {@code Aggregator} has what they share, and each kind has a file. {@code Bucketing} groups documents by a column.
 */
package dev.shardlog.index.aggregations;
