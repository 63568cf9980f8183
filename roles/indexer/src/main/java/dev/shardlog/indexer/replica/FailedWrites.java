package dev.shardlog.indexer.replica;

import dev.shardlog.indexer.apply.Applier;
import org.slf4j.Logger;

/** Counts the writes that a replica could not apply. It logs at each doubling of the count, so that a bad feed cannot flood the log. */
final class FailedWrites {
    private final Logger log;
    private long count;

    FailedWrites(Logger log) {
        this.log = log;
    }

    void add(Applier.Progress progress) {
        long before = count;
        count += progress.failed();
        if (Long.highestOneBit(count) > Long.highestOneBit(before)) {
            log.warn(
                    "{} writes could not be applied; the latest is at {}, and GET /_log/rejections says why",
                    count,
                    progress.lastFailure());
        }
    }

    long count() {
        return count;
    }
}
