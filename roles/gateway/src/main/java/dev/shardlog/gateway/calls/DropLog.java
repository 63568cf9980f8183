package dev.shardlog.gateway.calls;

import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.query.names.IndexClient;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Gives changes of indexes and aliases their way to the writers. */
public record DropLog(ClusterCalls cluster) implements IndexClient.Log {
    private static final int PAGE_BYTES = 256 << 10;
    private static final Duration PAGE_WAIT = Duration.ofSeconds(1);

    @Override
    public CompletableFuture<Map<Integer, Long>> hold(HoldNames hold, int[] epochs, long deadlineNs) {
        return cluster.hold(hold, epochs, deadlineNs);
    }

    @Override
    public CompletableFuture<Long> release(long version, long deadlineNs) {
        return cluster.release(version, deadlineNs);
    }

    @Override
    public CompletableFuture<List<LogRecord>> read(int shard, long from) {
        return cluster.read(shard, from, PAGE_BYTES, PAGE_WAIT)
                .thenApply(page -> page.decode(Integer.MAX_VALUE).records());
    }
}
