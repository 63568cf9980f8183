/**
 * A whole search as it travels to the indexers: {@code Search}, and the {@code SearchPlan} that it was parsed from.
 */
package dev.shardlog.query.plan;
