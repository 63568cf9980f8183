/**
 * Runs a search on views of Lucene indexes. {@code Translator} makes Lucene's query, first for {@code Survey} to count
 * its terms with {@code LiveCounts}, and then for {@code Scoring}, which has the sums of all indexers.
 * {@code HitFinder} and {@code Aggregator} read what it matches.
 */
package dev.shardlog.indexer.query;
