package dev.shardlog.gateway.operate;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Mirror;
import dev.shardlog.cluster.Subjects;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.calls.Operators;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.JsonBody;
import dev.shardlog.gateway.http.Permission;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Turns the {@link Mirror} on and off. */
public final class MirrorEndpoints {
    private static final Subjects SUBJECTS = Subjects.of("mirror");
    private static final Duration TRIAL_PATIENCE = Duration.ofSeconds(20);

    private final Operators operators;
    private final Surveyor surveyor;
    private final ClusterCalls cluster;

    public MirrorEndpoints(Operators operators, Surveyor surveyor, ClusterCalls cluster) {
        this.operators = operators;
        this.surveyor = surveyor;
        this.cluster = cluster;
    }

    public void addTo(RouteTable routes) {
        routes.addWithBody(Permission.OPERATE, "PUT /_cluster/mirror", operators.order(_ -> SUBJECTS, this::turnOn));
        routes.add(Permission.OPERATE, "DELETE /_cluster/mirror", operators.order(_ -> SUBJECTS, this::turnOff));
    }

    /** A service tries the bucket and encrypts its keys, so no other node ever stores them. */
    private CompletableFuture<Reply> turnOn(ApiCall call) {
        // Whoever names the bucket gets every document, with its hidden fields.
        Permission.READ.check(call.caller());
        Permission.WRITE.check(call.caller());
        JsonBody.parse(call.body(), "endpoints", "region", "name", "ca", "lifecycle_checked", "keys");
        return surveyor.synced().thenCompose(state -> {
            Member keeper = Mirror.keepers(state).stream()
                    .findFirst()
                    .orElseThrow(() -> Failure.retryable("a mirror needs a running service of backend 'objects'"));
            return cluster.tryMirror(keeper.address(), call.body(), TRIAL_PATIENCE)
                    .exceptionally(error -> {
                        Failure failure = Failure.of(error);
                        String why = "nothing was changed: " + failure.getMessage();
                        throw failure.isTransient() ? Failure.retryable(why) : Failure.invalid(why);
                    })
                    .thenCompose(tried -> operators.commit(call, Mirror.turnOn(state, tried)))
                    .thenApply(after ->
                            Replies.ok(MirrorHealth.of(after, Map.of(), surveyor.nowMicros(), surveyor.orderMicros())
                                    .orElseThrow(() -> Failure.conflict("the mirror has been turned off again"))));
        });
    }

    private CompletableFuture<Reply> turnOff(ApiCall call) {
        return surveyor.synced()
                .thenCompose(state -> operators.commit(call, Mirror.turnOff(state)))
                .thenApply(state -> Replies.acknowledged());
    }
}
