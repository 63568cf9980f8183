package dev.shardlog.bench.scenario;

/** The searches that a scenario can mix. Only the retail catalog has the last two. */
public enum SearchKind {
    FILTER,
    TEXT,
    SORTED,
    FACETS
}
