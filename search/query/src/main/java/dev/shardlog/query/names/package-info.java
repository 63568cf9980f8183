/** Creates, changes and deletes indexes and aliases. Start at {@code IndexClient}. */
package dev.shardlog.query.names;
