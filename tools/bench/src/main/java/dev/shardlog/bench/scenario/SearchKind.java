package dev.shardlog.bench.scenario;

/** The searches that a scenario can mix. Only the retail catalog has the last three. */
public enum SearchKind {
    FILTER,
    TEXT,
    SORTED,
    FACETS,
    SHOP
}
