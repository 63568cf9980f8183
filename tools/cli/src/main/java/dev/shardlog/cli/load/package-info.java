/**
 * Loads files of documents. Start at {@link dev.shardlog.cli.load.LoadCommand}.
 *
 * <p>{@link dev.shardlog.cli.load.DocumentFile} opens a file and picks a reader for its format. The readers turn it
 * into JSON objects, one at a time, and {@link dev.shardlog.cli.load.RowBuilder} gives each its id. A bad row is reported
 * by its line and the rest go on; only a file whose rows cannot be told apart stops the load.
 * {@link dev.shardlog.cli.load.Loader} sends the documents to the log with bounded memory.
 */
package dev.shardlog.cli.load;
