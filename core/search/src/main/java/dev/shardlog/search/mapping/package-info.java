/**
 * Indexes and their fields, as the metadata keeps them. {@link dev.shardlog.search.mapping.Names} explains how replicas
 * agree on which index a write belongs to. {@link dev.shardlog.search.mapping.Mappings} keeps each
 * {@link dev.shardlog.search.mapping.Field}, whose type is decided once.
 */
package dev.shardlog.search.mapping;
