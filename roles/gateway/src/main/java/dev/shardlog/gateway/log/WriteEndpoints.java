package dev.shardlog.gateway.log;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.Appended;
import dev.shardlog.client.Numbered;
import dev.shardlog.client.ProducerProgress;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.ProducerNames;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.protocol.ProducerEpoch;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Exactly-once writes. The producer and its sequence come from the caller, so a resend may go to any node. */
public final class WriteEndpoints {
    private static final int ACK_BYTES = 64;

    private final Loop loop;
    private final Metadata metadata;
    private final ClusterCalls cluster;
    private final WriteDeadlines deadlines;
    private final ProducerNames producers = new ProducerNames();

    public WriteEndpoints(Loop loop, Metadata metadata, ClusterCalls cluster) {
        this.loop = loop;
        this.metadata = metadata;
        this.cluster = cluster;
        this.deadlines = new WriteDeadlines(loop);
    }

    public CompletableFuture<Reply> newProducer(ApiCall call) {
        return completedFuture(Replies.ok(
                Map.of("producer", ProducerId.issue(loop, metadata.nowMicros()).toString())));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The second stage unwraps the inner future.
    public CompletableFuture<Reply> append(ApiCall call) {
        String index = call.index();
        long deadlineNs = deadlines.after(call.arrivedNs());
        return call.offload()
                .until(deadlineNs)
                .run(call.body().length, () -> {
                    requireTimeLeft(deadlineNs);
                    AppendRequest request = AppendRequest.parse(index, call.body());
                    if (request.epoch() != 0) {
                        producers.checkHolder(
                                metadata.state(),
                                call.caller(),
                                new ProducerEpoch(request.producer().issuedMicros(), request.epoch()));
                    }
                    WriteRules.check(request.writes());
                    requireTimeLeft(deadlineNs);
                    return log(new Numbered(
                            request.producer(),
                            request.sequence(),
                            request.writes(),
                            deadlineNs,
                            Numbered.Sender.CLIENT,
                            call.arrival().maySend(),
                            request.epoch()));
                })
                .thenCompose(Function.identity())
                .thenApply(Appended::all)
                .thenCompose(acks ->
                        call.offload().run((long) ACK_BYTES * acks.size(), () -> Replies.ok(Map.of("acks", acks))));
    }

    /** A deposed writer may not know that a named producer's last request is whole, so that refusal needs the latest routes. */
    private CompletableFuture<Appended> log(Numbered request) {
        CompletableFuture<Appended> first = cluster.append(request);
        return request.epoch() == 0
                ? first
                : first.thenCompose(appended -> !isUnfinished(appended)
                        ? first
                        : metadata.sync()
                                .thenCompose(state -> cluster.append(request))
                                .thenApply(again -> {
                                    if (isUnfinished(again)) {
                                        throw Failure.conflict(requireNonNull(again.failure())
                                                        .getMessage())
                                                .as(ProducerProgress.UNFINISHED);
                                    }
                                    return again;
                                }));
    }

    private static boolean isUnfinished(Appended appended) {
        Failure failure = appended.failure();
        return failure != null && failure.label().equals(ProducerProgress.UNFINISHED);
    }

    /** Waiting for a worker and parsing count too. A request that has no time left is refused, so the queue drains. */
    private void requireTimeLeft(long deadlineNs) {
        if (deadlineNs - loop.nowNs() <= 0) {
            throw Failure.retryable("the node was too busy to read the request in time");
        }
    }
}
