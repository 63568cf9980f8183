/**
 * The term and phrase suggesters. Indexers only analyse the text and count the terms near its words. The choosing is done here,
 * on the sums, so that no suggestion depends on how documents lie in partitions.
 */
package dev.shardlog.query.suggest;
