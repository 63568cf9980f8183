/**
 * Values that change without indexing, and views of them. Start at {@code LiveColumns}.
 *
 * <p>A {@code Column} is one field of one segment, in arrays ({@code Cells}). There is one copy of it, which the writer
 * changes in place, and only when it publishes. Before it does, it links a {@code Revision} with the old values to the last
 * {@code View}. A {@code ColumnReader} reads a batch from the arrays, and then puts back, by an {@code Undo}, whatever has
 * changed since its view. So nobody waits, and a view that is held costs only the changes made since.
 *
 * <p>A {@code CurrentReader} shows a segment of a view as plain Lucene, for merges.
 */
package dev.shardlog.index.columns;
