package dev.shardlog.indexer;

import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.query.IndexerMessages;
import java.util.concurrent.atomic.AtomicLong;

/** What one answer may still hold of its outcomes' sources and reasons. Any thread may call. */
final class DetailRoom {
    private final boolean withSources;
    private final AtomicLong left;

    DetailRoom(IndexerMessages.GetOutcomes asked) {
        this.withSources = asked.withSources();
        this.left = new AtomicLong(asked.detailBytes());
    }

    boolean takesSources() {
        return withSources && left.get() > 0;
    }

    /** The outcome, without its detail unless that is wanted and fits. */
    Outcome fit(Outcome outcome) {
        boolean kept = outcome.detail().length == 0
                || ((withSources || outcome.isRefusal()) && left.addAndGet(-outcome.detail().length) >= 0);
        return kept ? outcome : new Outcome(outcome.kind(), outcome.version(), outcome.seqNo(), Outcome.NO_DETAIL);
    }
}
