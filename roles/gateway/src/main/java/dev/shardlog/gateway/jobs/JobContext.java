package dev.shardlog.gateway.jobs;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.protocol.HoldNames;
import dev.shardlog.protocol.Limits;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.query.names.IndexClient;
import dev.shardlog.query.reads.ChangeClient;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Offload;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** What the parts of this package share. All of it lives on the gateway's loop. */
record JobContext(
        String node,
        Loop loop,
        Network network,
        Metadata metadata,
        ClusterCalls cluster,
        DocumentClient documents,
        ChangeClient changes,
        IndexClient indexes,
        Offload offload,
        JobMemory memory) {
    private static final Duration READ_WAIT = Duration.ofSeconds(1);
    private static final Duration WRITERS_TIMEOUT = Duration.ofSeconds(2);

    ClusterState state() {
        return metadata.state();
    }

    /** Past every write that was acknowledged before the call. */
    CompletableFuture<long[]> tails() {
        return documents.access.tailsOf(state().shardNumbers()).thenApply(JobContext::byShard);
    }

    /** Also past every write that had its timestamp before the call, but for those that a takeover has dropped. */
    CompletableFuture<long[]> settledTails() {
        Map<Integer, Long> stamped = new HashMap<>();
        return documents.access.persist(() -> cluster.hold(
                        HoldNames.NONE, state().routes().epochs(), loop.nowNs() + WRITERS_TIMEOUT.toNanos())
                .thenCompose(next -> {
                    next.forEach((shard, position) -> stamped.merge(shard, position, Math::min));
                    return tails();
                })
                .thenApply(tails -> {
                    stamped.forEach((shard, position) -> {
                        if (tails[shard] < position) {
                            throw Failure.retryable("shard " + shard + " has writes that are not durable yet");
                        }
                    });
                    return tails;
                }));
    }

    static long[] byShard(Map<Integer, Long> positions) {
        return new TreeMap<>(positions)
                .values().stream().mapToLong(Long::longValue).toArray();
    }

    /** At least one record, from a position that has been given. */
    CompletableFuture<List<LogRecord>> read(int shard, long from, int maxBytes, int limit) {
        return memory.logPages
                .use(
                        () -> memory.logReads.inTurn(
                                Limits.REQUEST_BYTES, () -> cluster.read(shard, from, maxBytes, READ_WAIT)),
                        page -> page.bytes(),
                        page -> offload.run(
                                page.bytes(), () -> page.decode(limit).records()))
                .thenApply(records -> {
                    if (records.isEmpty()) {
                        throw Failure.retryable("shard " + shard + " has not released position " + from);
                    }
                    return records;
                });
    }

    /** Makes every later search of an index reflect all that was acknowledged before the call. */
    CompletableFuture<Done> refresh(String index) {
        return documents
                .access
                .tailsOf(state().shardNumbers())
                .thenCompose(tails -> documents
                        .refresher
                        .reach(List.of(index), tails, ReplicaSelector.PATIENCE)
                        .thenCompose(reached -> documents.refresher.bind(List.of(index), tails)));
    }

    /** Runs a step for each item, with so many at once, and starts none after one has failed. */
    <T> CompletableFuture<?> forEach(List<T> items, int atOnce, Function<T, CompletableFuture<?>> step) {
        Deque<T> left = new ArrayDeque<>(items);
        return Futures.all(IntStream.range(0, Math.min(atOnce, items.size()))
                .mapToObj(lane -> repeat(() -> left.isEmpty()
                        ? completedFuture(false)
                        : step.apply(left.removeFirst())
                                .whenComplete((done, error) -> left.removeIf(item -> error != null))
                                .thenApply(done -> true)))
                .toList());
    }

    /** Runs a step for as long as it gives true. No chain of futures grows meanwhile. */
    CompletableFuture<Done> repeat(Supplier<CompletableFuture<Boolean>> step) {
        CompletableFuture<Done> result = new CompletableFuture<>();
        new Runnable() {
            @Override
            public void run() {
                loop.when(
                        Done.now().thenCompose(ready -> step.get()),
                        again -> {
                            if (again) {
                                loop.execute(this);
                            } else {
                                result.complete(Done.DONE);
                            }
                        },
                        result::completeExceptionally);
            }
        }.run();
        return result;
    }
}
