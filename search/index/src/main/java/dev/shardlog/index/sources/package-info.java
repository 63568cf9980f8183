/**
 * Documents as they are stored, apart from Lucene. A {@link dev.shardlog.index.sources.Row} is all of a document but its text,
 * and a {@link dev.shardlog.index.sources.SourceFile} holds a segment's rows and compressed texts, by number and by key.
 */
package dev.shardlog.index.sources;
