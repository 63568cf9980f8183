package dev.shardlog.query.queries;

import dev.shardlog.runtime.WireName;

/**
 * The reverse of {@link Nested}: what is, or lies within, an object that a query finds. It has that one's score.
 *
 * @param path of that object; empty for a document
 */
@WireName("Enclosed")
public record Enclosed(String path, Query query) implements Query {
    @Override
    public boolean needsStatistics(boolean scored) {
        return query.needsStatistics(scored);
    }
}
