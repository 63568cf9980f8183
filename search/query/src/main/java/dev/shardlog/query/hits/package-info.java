/**
 * The sections of a request that choose hits ({@code Paging}) and say what to read of them ({@code FetchOptions}). Each parses its own
 * members. {@code HitWriter} words the hits.
 */
package dev.shardlog.query.hits;
