/** Scores documents by their present values, for {@code function_score}, {@code boosting} and {@code min_score}. */
package dev.shardlog.index.functions;
