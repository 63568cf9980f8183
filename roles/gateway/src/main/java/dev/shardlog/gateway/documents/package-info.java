/**
 * OpenSearch's API for documents, indexes and searches.
 *
 * <p>{@code ActionEndpoints} parses each write into an {@code Action}. The {@code ActionWriter} numbers it, logs it and
 * finds out what it did, and {@code DocumentJson} words the answer. The other endpoints are thin, over
 * {@link dev.shardlog.query.SearchClient}.
 */
package dev.shardlog.gateway.documents;
