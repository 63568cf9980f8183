package dev.shardlog.gateway.operate;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.SwitchOrder;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.gateway.calls.Operators;
import dev.shardlog.gateway.calls.OrderSubjects;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.JsonBody;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Takes orders to move shards. It only stores them; the coordinator and the writers do the rest. */
public final class SwitchEndpoint {
    private static final int ATTEMPTS = 8;
    private static final long DEFAULT_SOAK_MILLIS = 10_000;
    private static final long MAX_MILLIS = Duration.ofDays(7).toMillis();

    private final Operators operators;
    private final Surveyor surveyor;
    private final TargetCheck targets;

    public SwitchEndpoint(Operators operators, Surveyor surveyor, TargetCheck targets) {
        this.operators = operators;
        this.surveyor = surveyor;
        this.targets = targets;
    }

    public CompletableFuture<Reply> answer(ApiCall call) {
        return call.flag("dry_run", false)
                ? order(call, true)
                : operators
                        .order(OrderSubjects::switching, taken -> order(taken, false))
                        .answer(call);
    }

    private CompletableFuture<Reply> order(ApiCall call, boolean dryRun) {
        JsonBody body = JsonBody.parse(call.body(), "to", "shards", "if_version", "pace", "force");
        boolean force = body.has("force") && body.flag("force");

        return surveyor.synced().thenCompose(state -> {
            OrderCommand.Switch command = command(body, state);
            Optional<Plan> same = underWay(command, state);
            if (dryRun && same.isPresent()) {
                return completedFuture(Replies.ok(new SwitchOrder.Preview(
                        PlanEndpoints.view(state, same.get()),
                        new SwitchOrder.Check(null, List.of(), null, List.of()),
                        null)));
            }
            if (dryRun) {
                ClusterState planned = state.apply(command);
                return targets.run(state, command, force, true)
                        .thenCompose(check -> targets.forecast(state, command, check)
                                .thenApply(forecast -> Replies.ok(new SwitchOrder.Preview(
                                        PlanEndpoints.views(planned).getLast(), check, forecast.orElse(null)))));
            }
            if (same.isPresent() || command.ifVersion() != state.order().version()) {
                // It is a repeat, a resend or stale, and none of those sends a shard anywhere new.
                return store(call, body, state, List.of(), 1);
            }
            return targets.run(state, command, force, false)
                    .thenCompose(check -> check.obstacle() != null
                            ? completedFuture(Replies.error(ApiError.of(
                                    409, "preflight_failed_exception", "nothing was changed: " + check.obstacle())))
                            : store(call, body, state, check.warnings(), body.has("if_version") ? 1 : ATTEMPTS));
        });
    }

    /** Even an order with no condition is stored with one, so that it cannot land long after its answer. */
    private CompletableFuture<Reply> store(
            ApiCall call, JsonBody body, ClusterState state, List<String> warnings, int attempts) {
        OrderCommand.Switch command = command(body, state);
        Optional<Plan> same = underWay(command, state);
        long order = same.map(Plan::order).orElse(command.ifVersion() + 1);
        Reply accepted = Replies.json(
                202,
                ApiJson.encode(new SwitchOrder.Accepted(
                        order, command.to(), command.shards().size(), warnings)));
        if (same.isPresent()) {
            return repeat(call, state, same.get()).thenApply(stored -> accepted);
        }
        return operators
                .commit(call, command)
                .thenApply(stored -> accepted)
                .exceptionallyCompose(error -> attempts > 1 && Failure.of(error).kind() == Failure.Kind.CONFLICT
                        ? surveyor.synced().thenCompose(latest -> store(call, body, latest, warnings, attempts - 1))
                        : failedFuture(error));
    }

    /** Brings back the shards that have fallen back. A plan that has gone on meanwhile needs no such help. */
    private CompletableFuture<Done> repeat(ApiCall call, ClusterState state, Plan plan) {
        if (plan.hasCaughtUp(state)) {
            return Done.now();
        }
        return operators
                .commit(call, new OrderCommand.Steer(plan.order(), plan.step(), OrderCommand.Steer.Turn.REPEAT, ""))
                .thenApply(stored -> Done.DONE)
                .exceptionallyCompose(
                        error -> Failure.of(error).kind() == Failure.Kind.CONFLICT ? Done.now() : failedFuture(error));
    }

    private static Optional<Plan> underWay(OrderCommand.Switch command, ClusterState state) {
        return command.underWay(state)
                .filter(plan -> command.ifVersion() == state.order().version());
    }

    private static OrderCommand.Switch command(JsonBody body, ClusterState state) {
        String to = body.text("to");
        if (!state.backends().containsKey(to)) {
            throw Failure.invalid("no backend '" + to + "'; the backends are "
                    + String.join(", ", state.backends().keySet()));
        }
        long version = body.has("if_version")
                ? body.number("if_version")
                : state.order().version();
        if (version > state.order().version()) {
            throw Failure.conflict("the order expects version " + version + ", but the latest is "
                    + state.order().version());
        }
        List<Integer> shards = body.has("shards")
                ? ShardSet.parse(body.text("shards"), state.shards().size())
                : state.shardNumbers();
        Pacing pacing =
                body.has("pace") ? pacing(body.object("pace"), state.shards().size()) : Pacing.AT_ONCE;
        return new OrderCommand.Switch(version, to, shards, pacing);
    }

    private static Pacing pacing(JsonBody pace, int shards) {
        pace.allowOnly("canary", "wave", "hold", "soak_millis", "max_p99_millis", "max_refused_percent");
        Pacing pacing = new Pacing(
                (int) bounded(pace, "canary", shards, 0),
                (int) bounded(pace, "wave", shards, 0),
                pace.has("hold") && pace.flag("hold"),
                bounded(pace, "soak_millis", MAX_MILLIS, DEFAULT_SOAK_MILLIS),
                bounded(pace, "max_p99_millis", MAX_MILLIS, 0),
                pace.has("max_refused_percent") ? pace.percent("max_refused_percent") : null);
        if (pacing.hold() && pacing.canary() == 0 && pacing.wave() == 0) {
            throw Failure.invalid("'hold' needs a 'canary' or a 'wave' to hold after");
        }
        if (pacing.isGuarded() && pacing.soakMillis() < Pacing.LEAST_GUARDED_SOAK_MILLIS) {
            throw Failure.invalid(
                    "a guard needs a soak of at least " + Pacing.LEAST_GUARDED_SOAK_MILLIS + " ms to see anything");
        }
        return pacing;
    }

    private static long bounded(JsonBody body, String field, long most, long absent) {
        long value = body.has(field) ? body.number(field) : absent;
        if (value > most) {
            throw Failure.invalid("'" + field + "' is " + value + "; the limit is " + most);
        }
        return value;
    }
}
