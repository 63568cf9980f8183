/**
 * Reads JSON strictly. {@link dev.shardlog.search.values.Values} reads a scalar as its
 * {@link dev.shardlog.search.values.FieldType}, for documents and queries alike.
 */
package dev.shardlog.search.values;
