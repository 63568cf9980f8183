package dev.shardlog.index.matching;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;

/**
 * The bytes that have left the cache, but that a search which was running then may still hold. Any thread may call.
 */
final class Evicted {
    /** Some searches that began with no eviction between them, and what was evicted after they had. */
    final class Cohort implements SegmentCache.Visit {
        private int searches;
        private long evictedBytes;

        @Override
        public void close() {
            synchronized (Evicted.this) {
                searches--;
                forgetUnheld();
            }
        }
    }

    private final Deque<Cohort> cohorts = new ArrayDeque<>(List.of(new Cohort()));
    private long bytes;

    /** The search closes what it gets, once. */
    synchronized Cohort beginSearch() {
        if (cohorts.getLast().evictedBytes > 0) {
            cohorts.add(new Cohort());
        }
        cohorts.getLast().searches++;
        return cohorts.getLast();
    }

    synchronized void add(long more) {
        cohorts.getLast().evictedBytes += more;
        bytes += more;
        forgetUnheld();
    }

    synchronized long bytes() {
        return bytes;
    }

    private void forgetUnheld() {
        while (cohorts.getFirst().searches == 0) {
            bytes -= cohorts.getFirst().evictedBytes;
            cohorts.getFirst().evictedBytes = 0;
            if (cohorts.size() == 1) {
                return;
            }
            cohorts.removeFirst();
        }
    }
}
