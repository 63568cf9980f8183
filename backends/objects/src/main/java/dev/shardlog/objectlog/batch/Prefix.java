package dev.shardlog.objectlog.batch;

import java.util.HashMap;
import java.util.Map;

/** The start of a segment that has no gap, made of runs that come in any order. Any two are equal or disjoint. */
final class Prefix {
    /** Runs that wait for an earlier one: the offset of each, and the offset after it. */
    private final Map<Long, Long> ahead = new HashMap<>();

    private long end;

    long end() {
        return end;
    }

    void add(long offset, long next) {
        if (offset >= end) {
            ahead.put(offset, next);
        }
        for (Long reach = ahead.remove(end); reach != null; reach = ahead.remove(end)) {
            end = reach;
        }
    }
}
