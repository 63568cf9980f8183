package dev.shardlog.index.hits;

import dev.shardlog.index.matching.Clause;
import java.util.Map;

/**
 * What the sorts of a search need in one index.
 *
 * @param filters by the {@link NestedSort#options} of the nested sorts that have any
 */
public record Sorting(String index, Map<String, Clause> filters) {}
