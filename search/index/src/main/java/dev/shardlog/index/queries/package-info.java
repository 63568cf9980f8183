/**
 * Turns queries into clauses. {@code Translator} has what they share, such as boosts and limits, and each kind has a file.
 */
package dev.shardlog.index.queries;
