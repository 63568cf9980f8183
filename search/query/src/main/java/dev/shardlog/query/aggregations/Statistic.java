package dev.shardlog.query.aggregations;

/** What a metric can tell of some numbers. */
public enum Statistic {
    COUNT,
    MIN,
    MAX,
    AVG,
    SUM;

    double of(Stats summary) {
        return switch (this) {
            case COUNT -> (double) summary.count();
            case MIN -> summary.min();
            case MAX -> summary.max();
            case AVG -> summary.sum() / summary.count();
            case SUM -> summary.sum();
        };
    }
}
