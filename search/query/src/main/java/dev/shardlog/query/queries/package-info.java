/**
 * The queries, a record each, which read themselves from OpenSearch's language and travel to the indexers.
 *
 * <p>A new one needs its file here, a line each in {@code Query} and {@code QueryParser}, and its translation in
 * {@code dev.shardlog.index.queries}.
 */
package dev.shardlog.query.queries;
