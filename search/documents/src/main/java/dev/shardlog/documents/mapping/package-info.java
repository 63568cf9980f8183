/**
 * Indexes and their fields, as the metadata keeps them. {@link dev.shardlog.documents.mapping.Names} explains how replicas
 * agree on which index a write belongs to. {@link dev.shardlog.documents.mapping.Mappings} keeps each
 * {@link dev.shardlog.documents.mapping.Field}, whose type is decided once.
 */
package dev.shardlog.documents.mapping;
