package dev.shardlog.gateway.operate;

import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.api.Sizes;
import dev.shardlog.client.api.SwitchOrder.Check;
import dev.shardlog.client.api.SwitchOrder.Forecast;
import dev.shardlog.client.api.SwitchOrder.Trial;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.LogArchive;
import dev.shardlog.cluster.OrderCommand;
import dev.shardlog.cluster.Pacing;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Traffic;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;

/**
 * The preflight of a switch: the target's servers, its space, its bucket, and a trial from every writer that answers.
 *
 * <p>A move to somewhere new is refused if any of those writers fails, or if the target is too slow or unfit. A back-out is refused
 * only if it cannot work at all, since the operator may be fleeing something worse.
 */
public final class TargetCheck {
    /** Writes that wait this long are refused. */
    private static final long TOO_SLOW_MICROS = 2_000_000;

    private final Loop loop;
    private final ClusterCalls cluster;
    private final Surveyor surveyor;

    public TargetCheck(Loop loop, ClusterCalls cluster, Surveyor surveyor) {
        this.loop = loop;
        this.cluster = cluster;
        this.surveyor = surveyor;
    }

    /** Never fails. A dry run has the time to hear from every writer, even where the order would not wait. */
    CompletableFuture<Check> run(ClusterState state, OrderCommand.Switch order, boolean force, boolean dryRun) {
        String obstacle = surveyor.obstacles(state).get(order.to());
        boolean rerun = order.shards().stream()
                .map(state::shard)
                .allMatch(shard ->
                        shard.desired().equals(order.to()) && shard.target().equals(order.to()));
        if (obstacle != null || (rerun && !dryRun)) {
            return completedFuture(new Check(obstacle, List.of(), null, List.of()));
        }
        boolean lenient = force || isBackOut(state, order);
        return Trials.run(loop, cluster, surveyor::latest, order.to(), lenient && !dryRun)
                .thenCombine(
                        surveyor.conditions(),
                        (trials, conditions) -> judge(state, order, lenient, trials, conditions.orElse(Map.of())));
    }

    /** Gives nothing if no writer could use the target, or the nodes' figures cannot be had. */
    CompletableFuture<Optional<Forecast>> forecast(ClusterState state, OrderCommand.Switch order, Check check) {
        OptionalLong typical = typicalMicros(check.writers());
        return typical.isEmpty()
                ? completedFuture(Optional.empty())
                : surveyor.conditions()
                        .thenApply(heard -> heard.map(
                                conditions -> new Forecaster(state, conditions).of(order, typical.getAsLong())));
    }

    /** Whether each shard stays where it is, or returns to where its last order found it. */
    private static boolean isBackOut(ClusterState state, OrderCommand.Switch order) {
        return order.shards().stream()
                .map(state::shard)
                .allMatch(shard -> shard.target().equals(order.to())
                        || state.plan(shard.order())
                                .filter(plan -> order.to().equals(plan.origins().get(shard.number())))
                                .isPresent());
    }

    private Check judge(
            ClusterState state,
            OrderCommand.Switch order,
            boolean lenient,
            List<Trial> trials,
            Map<String, Condition> conditions) {
        List<String> obstacles = new ArrayList<>();
        List<String> warnings = new ArrayList<>();
        Room room = new Room(state, conditions, order.to());
        room.complaint().ifPresent((room.refusesWrites() ? obstacles : warnings)::add);
        shortfall(state, order, room, conditions).ifPresent(warnings::add);
        (lenient ? warnings : obstacles).addAll(bucketProblems(state, order.to(), conditions));

        OptionalLong typical = typicalMicros(trials);
        for (Trial trial : trials) {
            if (trial.outcome().equals(Trials.FAILED)) {
                (lenient && typical.isPresent() ? warnings : obstacles)
                        .add(trial.writer() + " cannot use backend '" + order.to() + "': " + trial.reason());
            } else if (trial.outcome().equals(Trials.UNREACHABLE)) {
                warnings.add(trial.writer() + " does not answer, so it has not tried the target");
            }
        }
        long typicalMicros = typical.orElse(0);
        long guardMillis = requireNonNullElse(order.pacing(), Pacing.AT_ONCE).maxP99Millis();
        String took = "a typical trial append took " + Sizes.ofWait(typicalMicros);
        if (typicalMicros >= TOO_SLOW_MICROS) {
            (lenient ? warnings : obstacles).add(took + ", so writes would be refused");
        } else if (guardMillis > 0 && typicalMicros / 1000 > guardMillis) {
            warnings.add(took + ", which is over the guard's limit");
        }
        return new Check(obstacles.isEmpty() ? null : obstacles.getFirst(), warnings, room.freeBytes(), trials);
    }

    private static OptionalLong typicalMicros(List<Trial> trials) {
        long[] appends = trials.stream()
                .filter(trial -> trial.outcome().equals(Trials.PASSED))
                .mapToLong(Trial::appendMicros)
                .sorted()
                .toArray();
        return appends.length == 0 ? OptionalLong.empty() : OptionalLong.of(appends[(appends.length - 1) / 2]);
    }

    /** A trial append reaches only some of the services, and neither lists, deletes nor reads anything old. */
    private static List<String> bucketProblems(ClusterState state, String backend, Map<String, Condition> conditions) {
        return state.members(Role.OBJECT_LOG).stream()
                .filter(service -> service.up() && service.backend().equals(backend))
                .flatMap(service -> conditions.getOrDefault(service.name(), Condition.STARTING).problems().stream()
                        .filter(problem -> problem.startsWith(Condition.BUCKET_PROBLEM))
                        .map(problem -> service.name() + ": " + problem))
                .toList();
    }

    /** Only a warning, since the present rate may be a peak, and space may be added in time. */
    private static Optional<String> shortfall(
            ClusterState state, OrderCommand.Switch order, Room room, Map<String, Condition> conditions) {
        double bytesPerSecond = (double) state.backends().keySet().stream()
                        .mapToLong(backend ->
                                Traffic.of(state, conditions, backend).bytes())
                        .sum()
                * order.shards().size()
                / state.shards().size();
        long neededBytes = (long) (bytesPerSecond * (double) LogArchive.keptMillisOn(state, order.to()) / 1000);
        Long freeBytes = room.freeBytes();
        return freeBytes == null || neededBytes <= freeBytes
                ? Optional.empty()
                : Optional.of("at the present rate these shards' retention takes " + Sizes.of(neededBytes) + ", and '"
                        + order.to() + "' has room for " + Sizes.of(freeBytes));
    }
}
