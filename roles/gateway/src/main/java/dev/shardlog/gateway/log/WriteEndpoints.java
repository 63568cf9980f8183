package dev.shardlog.gateway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Offload;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Exactly-once writes. The producer and its sequence come from the caller, so a resend may go to any node. */
public final class WriteEndpoints {
    /** A write is acknowledged or refused within 2 s; this leaves time for the answer to travel. */
    public static final Duration PATIENCE = Duration.ofMillis(1800);

    private static final int ACK_BYTES = 64;

    private final Loop loop;
    private final Metadata metadata;
    private final ClusterCalls cluster;
    private final Offload offload;

    public WriteEndpoints(Loop loop, Metadata metadata, ClusterCalls cluster, Offload offload) {
        this.loop = loop;
        this.metadata = metadata;
        this.cluster = cluster;
        this.offload = offload;
    }

    public CompletableFuture<Reply> newProducer(ApiCall call) {
        return completedFuture(Replies.ok(
                Map.of("producer", ProducerId.issue(loop, metadata.nowMicros()).toString())));
    }

    @SuppressWarnings("FutureReturnValueIgnored") // The second stage unwraps the inner future.
    public CompletableFuture<Reply> append(ApiCall call) {
        String index = call.index();
        if (Names.isAlias(metadata.state(), index)) {
            throw Failure.invalid("[" + index
                    + "] is an alias, and _append needs an index, because a resend must go where its original went");
        }
        return offload.run(call.body().length, () -> {
                    patienceLeft(call);
                    AppendRequest request = AppendRequest.parse(index, call.body());
                    return cluster.append(request.producer(), request.sequence(), request.writes(), patienceLeft(call));
                })
                .thenCompose(Function.identity())
                .thenCompose(
                        acks -> offload.run((long) ACK_BYTES * acks.size(), () -> Replies.ok(Map.of("acks", acks))));
    }

    /** Waiting for a lane and parsing count too. A request that has no time left is refused, so the queue drains. */
    private Duration patienceLeft(ApiCall call) {
        Duration left = PATIENCE.minusNanos(loop.nowNs() - call.arrivedNs());
        if (!left.isPositive()) {
            throw Failure.retryable("the node was too busy to read the request in time");
        }
        return left;
    }
}
