package dev.shardlog.cli.load;

import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Future;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.LongSupplier;

/**
 * Waits for a batch for as long as any write is acknowledged. It may lie behind many others.
 */
final class StallWatch {
    private final Duration patience;
    private final LongSupplier nowNs;
    private volatile long progressNs;

    StallWatch(Duration patience, LongSupplier nowNs) {
        this.patience = patience;
        this.nowNs = nowNs;
    }

    void noteProgress() {
        progressNs = nowNs.getAsLong();
    }

    <T> T await(Future<T> batch) {
        progressNs = nowNs.getAsLong();
        while (true) {
            try {
                return batch.get(patience.toNanos() - (nowNs.getAsLong() - progressNs), TimeUnit.NANOSECONDS);
            } catch (ExecutionException failed) {
                throw Failure.of(failed);
            } catch (TimeoutException late) {
                if (nowNs.getAsLong() - progressNs >= patience.toNanos()) {
                    throw Failure.unknown("some shard has taken no writes for " + patience.toSeconds() + " s");
                }
            } catch (InterruptedException interrupted) {
                Thread.currentThread().interrupt();
                throw Failure.unknown("the load was interrupted");
            }
        }
    }
}
