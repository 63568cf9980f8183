/**
 * Reads JSON strictly. {@link dev.shardlog.documents.values.Values} reads a scalar as its
 * {@link dev.shardlog.documents.values.FieldType}, for documents and queries alike.
 */
package dev.shardlog.documents.values;
