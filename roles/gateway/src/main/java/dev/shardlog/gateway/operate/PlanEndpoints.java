package dev.shardlog.gateway.operate;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.client.api.HistoryList;
import dev.shardlog.client.api.PlanList;
import dev.shardlog.client.api.PlanList.PlanView;
import dev.shardlog.client.api.SwitchOrder;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.OrderCommand.Steer;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Plan;
import dev.shardlog.cluster.Shard;
import dev.shardlog.gateway.calls.Operators;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.JsonBody;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.runtime.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Shows and steers the switches that are under way, and shows who did what. */
public final class PlanEndpoints {
    private static final int ATTEMPTS = 8;

    private final Surveyor surveyor;
    private final Operators operators;

    public PlanEndpoints(Surveyor surveyor, Operators operators) {
        this.surveyor = surveyor;
        this.operators = operators;
    }

    public CompletableFuture<Reply> list(ApiCall call) {
        return surveyor.synced()
                .thenApply(state -> Replies.ok(new PlanList(state.order().version(), views(state))));
    }

    public CompletableFuture<Reply> history(ApiCall call) {
        return surveyor.synced()
                .thenApply(state -> Replies.ok(new HistoryList(state.history().stream()
                        .map(event ->
                                new HistoryList.EventView(event.atMicros(), event.by(), event.order(), event.what()))
                        .toList())));
    }

    public CompletableFuture<Reply> exclude(ApiCall call) {
        Command command = new OrderCommand.Exclude(
                call.variable("backend"),
                JsonBody.parse(call.body(), "excluded").flag("excluded"));
        return surveyor.synced()
                .thenCompose(state -> operators.commit(call, command))
                .thenApply(state -> Replies.acknowledged());
    }

    public RouteTable.Endpoint steering(Steer.Turn turn) {
        return call -> {
            JsonBody body = JsonBody.parse(call.body(), "order", "if_step");
            Long ifStep = body.has("if_step") ? body.number("if_step") : null;
            return steer(call, new PlanList.Steer(body.number("order"), ifStep), turn, ifStep == null ? ATTEMPTS : 1);
        };
    }

    /** The coordinator may release a wave at the same moment, which must not make a pause or a rollback fail. */
    private CompletableFuture<Reply> steer(ApiCall call, PlanList.Steer asked, Steer.Turn turn, int attempts) {
        return surveyor.synced().thenCompose(state -> {
            Plan plan = planOf(state, asked.order());
            return operators
                    .commit(call, new Steer(plan.order(), requireNonNullElse(asked.ifStep(), plan.step()), turn, ""))
                    .thenApply(
                            now -> Replies.ok(view(now, now.plan(plan.order()).orElse(plan))))
                    .exceptionallyCompose(
                            error -> attempts > 1 && Failure.of(error).kind() == Failure.Kind.CONFLICT
                                    ? steer(call, asked, turn, attempts - 1)
                                    : failedFuture(error));
        });
    }

    private static Plan planOf(ClusterState state, long order) {
        return state.plan(order)
                .orElseThrow(() -> new Failure(
                        Failure.Kind.NOT_FOUND,
                        "order " + order + " is neither the latest nor unfinished; those are "
                                + state.plans().stream().map(Plan::order).toList()));
    }

    static List<PlanView> views(ClusterState state) {
        return state.plans().stream().map(plan -> view(state, plan)).toList();
    }

    static PlanView view(ClusterState state, Plan plan) {
        Map<String, List<Integer>> origins = new TreeMap<>();
        plan.wayBack()
                .forEach((shard, origin) -> origins.computeIfAbsent(origin, first -> new ArrayList<>())
                        .add(shard));
        Map<String, String> from = new TreeMap<>();
        origins.forEach((origin, shards) -> from.put(origin, ShardSet.format(shards)));
        List<Shard> shards = plan.shards(state);
        Set<Integer> held = plan.held(state);
        Pacing pacing = plan.pacing();
        return new PlanView(
                plan.order(),
                plan.to(),
                plan.phase().label(),
                plan.step(),
                plan.reason(),
                new SwitchOrder.Pace(
                        pacing.canary(),
                        pacing.wave(),
                        pacing.hold(),
                        pacing.soakMillis(),
                        pacing.maxP99Millis(),
                        pacing.maxRefusedPercent()),
                from,
                plan.waves().stream().map(ShardSet::format).toList(),
                plan.released(),
                shards.size(),
                (int) shards.stream().filter(Shard::hasArrived).count(),
                ShardSet.format(shards.stream()
                        .filter(shard -> !shard.hasArrived() && !held.contains(shard.number()))
                        .map(Shard::number)
                        .toList()),
                ShardSet.format(plan.origins().keySet().stream()
                        .map(state::shard)
                        .filter(shard -> shard.order() != plan.undoneBy()
                                && !shard.desired().equals(plan.to()))
                        .map(Shard::number)
                        .toList()));
    }
}
