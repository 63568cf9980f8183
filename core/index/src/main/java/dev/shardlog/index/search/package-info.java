/**
 * Runs a search on views of Lucene indexes. Start at {@code Finder}.
 *
 * <p>{@code Translator} makes Lucene's query, first for {@code TermCounter} to count its terms with {@code LiveCounts}, and
 * then for {@code Scoring}, which has the sums of all indexers. {@code HitFinder} and {@code Aggregator} read what it
 * matches, the latter within a {@code Budget}. A {@code SegmentWorkers} shares the segments of a large search among idle threads.
 */
package dev.shardlog.index.search;
