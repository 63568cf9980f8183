package dev.shardlog.gateway.calls;

import dev.shardlog.client.Appended;
import dev.shardlog.client.Numbered;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.EndingNames;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.Write;
import dev.shardlog.query.names.IndexClient;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Gives changes of indexes and aliases their way to the writers. */
public record DropLog(ClusterCalls cluster) implements IndexClient.Log {
    private static final int PAGE_BYTES = 256 << 10;
    private static final Duration PAGE_WAIT = Duration.ofSeconds(1);

    @Override
    public CompletableFuture<List<Ack>> append(ProducerId producer, List<Write> drops, long deadlineNs) {
        return cluster.append(new Numbered(producer, 1, drops, deadlineNs, Numbered.Sender.CLIENT))
                .thenApply(Appended::all);
    }

    @Override
    public CompletableFuture<?> warn(EndingNames ending, int[] epochs, long deadlineNs) {
        return cluster.warn(ending, epochs, deadlineNs);
    }

    @Override
    public CompletableFuture<?> fenceAliases(long version, long deadlineNs) {
        return cluster.fenceAliases(version, deadlineNs);
    }

    @Override
    public CompletableFuture<List<LogRecord>> read(int shard, long from) {
        return cluster.read(shard, from, PAGE_BYTES, PAGE_WAIT)
                .thenApply(page -> page.decode(Integer.MAX_VALUE).records());
    }
}
