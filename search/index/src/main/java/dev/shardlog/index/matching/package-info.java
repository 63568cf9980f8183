/**
 * Finds and scores the documents of one segment that match a query, thousands at a time. Start at {@code Matcher}.
 *
 * <p>A query is a tree of {@code Clause}s, each of which opens a {@code Matcher} on a {@code SearchedSegment}. Matchers pass a
 * {@code Window} of documents among them. Terms come from decoded {@code Postings}, and values from columns, both kept in
 * the {@code SegmentCache}. Any other query is left to Lucene, by a {@code LuceneClause}. {@code MaxScoreFilter} rules out the
 * matches that cannot reach a score, without scoring them.
 *
 * <p>What searches repeat earns a {@code Derivation}: {@code FlatPostings} for a short field, and a {@code Summary} of nested objects,
 * which spares their {@code Join}.
 */
package dev.shardlog.index.matching;
