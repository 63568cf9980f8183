/**
 * The terms and postings of a segment, in a format that is cheap to write and to merge. Lucene's own spends most of its time
 * on what searches here never read: the best scores of each block, and a trie of the terms.
 *
 * <p>{@link dev.shardlog.index.postings.SegmentCodec} plugs it into Lucene, and all else reads it as ordinary {@code Terms}.
 * A {@code TermWriter} writes a field's sorted terms, and a {@code BlockWriter} the documents and positions of each; they draw
 * the layouts. {@code TermReader} and {@code BlockReader} read them back, for searches and for the {@code TermMerger} alike.
 */
package dev.shardlog.index.postings;
