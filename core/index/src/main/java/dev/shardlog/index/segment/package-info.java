/**
 * Builds a Lucene segment from a whole batch of documents at once. Start at {@code SegmentDraft}.
 *
 * <p>Lucene's own writer appends each word to that word's list as it comes, which costs several cache misses. A draft
 * only numbers the word and appends the number to the field's {@code DraftColumn}. One counting sort then yields all the
 * {@code Postings}. Lucene reads the draft through a {@code DraftReader} and writes the files, so they are the ones
 * that it would have made by itself.
 */
package dev.shardlog.index.segment;
