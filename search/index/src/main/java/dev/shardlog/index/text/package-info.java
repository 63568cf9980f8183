/**
 * Inverts text faster than Lucene's writer can, since a batch has all its documents at hand: words are only listed as they come,
 * and one radix sort then makes the postings. {@link dev.shardlog.index.text.InvertedText} shows the result as ordinary fields of a
 * {@code LeafReader}, so Lucene writes the files. A test compares them with its own.
 */
package dev.shardlog.index.text;
