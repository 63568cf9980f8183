package dev.shardlog.indexer.replica;

import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.indexer.apply.Applier;
import dev.shardlog.indexer.apply.RecentOutcomes;
import dev.shardlog.indexer.apply.Waiters;
import dev.shardlog.indexer.apply.WantedOutcomes;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Collects outcomes once their writes are applied. It works in steps, so that writes and gets go on meanwhile. */
record OutcomeReader(
        Loop loop, Replica replica, Worker applyWorker, Applier applier, RecentOutcomes recent, Waiters waiters) {
    CompletableFuture<List<Outcome>> collect(WantedOutcomes wanted) {
        CompletableFuture<List<Outcome>> result = new CompletableFuture<>();
        collect(wanted, result);
        return result;
    }

    private void collect(WantedOutcomes wanted, CompletableFuture<List<Outcome>> result) {
        if (wanted.isWhole()) {
            result.complete(wanted.all());
            return;
        }
        CompletableFuture<?> step = wanted.hasUnfiltered()
                ? wanted.filterSome()
                : wanted.hasUnfinished()
                        ? replica.run(applyWorker, () -> wanted.finishSome(applier))
                        : waiters.until(() -> wanted.isDue(replica.applied(), replica.frontier(), recent))
                                .thenRun(() -> wanted.take(replica.applied(), recent));
        loop.when(step, done -> collect(wanted, result), result::completeExceptionally);
    }
}
