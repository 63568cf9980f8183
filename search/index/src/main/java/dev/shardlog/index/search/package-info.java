/**
 * Runs a search on views of partitions. Start at {@code Finder}.
 *
 * <p>{@code Translator} makes the clauses of a query, first for {@code TermCounter} to count its terms with {@code LiveCounts},
 * and then for {@code Scoring}, which has the sums of all indexers. One {@code Sweep} through the segments counts the matches,
 * keeps the first in {@code TopHits}, and notes them all in {@code Matches} if the {@code Aggregator} will need them. A
 * {@code Budget} bounds the memory, and {@code SegmentWorkers} shares the segments of a large search among idle threads.
 */
package dev.shardlog.index.search;
