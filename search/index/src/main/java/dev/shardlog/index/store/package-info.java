/**
 * One copy of a partition. Start at {@code IndexStore}.
 *
 * <p>The {@code DocumentTable} has every document as the log has made it: among the {@code PendingDocuments} if its text is new,
 * and otherwise among the {@code ShownDocuments}, in a {@code StoredSegment} and perhaps with one of its {@code ChangedRows}.
 * Documents change places only by {@code DocumentTable.offer}.
 *
 * <p>The {@code SegmentPlanner} hands out jobs, by the {@code MergeRules}, which the {@code SegmentBuilder} runs on other
 * threads. {@code Schema} says how documents lie in Lucene. {@code Checkpoints} saves and restores the table, and
 * {@code OldIndex} reads what earlier releases stored, for a {@code Migration}.
 */
package dev.shardlog.index.store;
