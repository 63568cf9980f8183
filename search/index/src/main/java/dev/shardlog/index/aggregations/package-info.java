/**
 * Computes aggregations. {@code Aggregator} has what they share, and each kind has a file. {@code Bucketing} groups documents by a column.
 *
 * <p>Facets that searches repeat are counted without their columns. Keywords go by {@code KeywordFacets}, which read one of the
 * {@code TermRows} for each match, and skip the documents that the {@code Tally} of a {@code CommonWord} has. Numbers go by
 * {@code NumberCodes}. Whatever those cannot tell is read from the columns.
 */
package dev.shardlog.index.aggregations;
