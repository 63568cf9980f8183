package dev.shardlog.indexer.search;

import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** One search on its way through {@link SearchWorkers}, whose lock guards it. */
final class SearchTask<T> {
    final SearchQueue queue;
    final long ticket;
    final Callable<T> work;
    final long sinceNs;
    final CompletableFuture<T> result = new CompletableFuture<>();

    /** What its queue paid for it in advance. */
    double chargedNs;

    long tookNs = -1;

    SearchTask(SearchQueue queue, long ticket, Callable<T> work, long sinceNs) {
        this.queue = queue;
        this.ticket = ticket;
        this.work = work;
        this.sinceNs = sinceNs;
    }

    boolean hasRun() {
        return tookNs >= 0;
    }
}
