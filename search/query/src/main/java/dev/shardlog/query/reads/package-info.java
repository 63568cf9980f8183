/** Gets documents, and finds what writes did. Start at {@code DocumentClient}. */
package dev.shardlog.query.reads;
