/** Reads {@code query_string} and {@code simple_query_string} with Lucene's parsers, into the queries that JSON could have asked for. */
package dev.shardlog.index.syntax;
