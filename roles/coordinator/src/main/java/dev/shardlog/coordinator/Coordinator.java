package dev.shardlog.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Clears shards to switch, paces plans, evens out their owners, and trims what nobody needs. */
public final class Coordinator {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration PACE_EVERY = Duration.ofMillis(100);
    private static final Duration TRIM_EVERY = Duration.ofSeconds(1);

    /** One kind of work, with at most one command in flight, so that a slow trim never delays a switch. */
    private final class Duty {
        private final Function<ClusterState, Optional<Command>> plan;
        private boolean busy;

        Duty(Function<ClusterState, Optional<Command>> plan) {
            this.plan = plan;
        }

        void run() {
            if (!busy) {
                plan.apply(metadata.state()).ifPresent(command -> {
                    busy = true;
                    loop.when(metadata.commit(command), state -> busy = false, unknown -> busy = false);
                });
            }
        }
    }

    private final Loop loop;
    private final Metadata metadata;
    private Map<String, Condition> conditions = Map.of();

    /** @param tails {@code LogReader::tails} */
    public Coordinator(
            Loop loop,
            Metadata metadata,
            Presence presence,
            Function<String, Backend> backends,
            Function<List<Integer>, CompletableFuture<Map<Integer, Long>>> tails) {
        this.loop = loop;
        this.metadata = metadata;
        Balancer balancer = new Balancer(loop);
        Duty switching = new Duty(Coordinator::clear);
        Duty balancing = new Duty(balancer::plan);
        Duty trimming = new Duty(state -> trim(state, loop.wallMicros()));
        Drainer drainer = new Drainer(loop, metadata, backends);
        Duty endingDrains = new Duty(Drainer::finish);
        Duty departures = new Duty(state -> Departures.plan(state, conditions));
        Duty replicas = new Duty(state -> new ReplicaMover(state).plan(conditions));
        metadata.onChange(switching::run);
        pace(new Pacer(loop));
        loop.every(TRIM_EVERY, trimming::run);
        Heat heat = new Heat();
        Duty weighing = new Duty(heat::plan);
        loop.every(Heat.PERIOD, () -> {
            int shards = metadata.state().shards().size();
            loop.detach(tails.apply(IntStream.range(0, shards).boxed().toList()).thenAccept(found -> {
                heat.measure(found, shards, loop.nowNs());
                weighing.run();
            }));
        });
        loop.every(TICK, () -> {
            switching.run();
            balancing.run();
            if (isFirst(presence.name())) {
                drainer.run();
            }
            endingDrains.run();
            if (hasNodesToMove()) {
                loop.when(
                        metadata.conditions(),
                        latest -> {
                            conditions = latest;
                            departures.run();
                            replicas.run();
                        },
                        unreachable -> {});
            }
            presence.report(
                    metadata.state().version() == 0
                            ? Condition.STARTING
                            : new Condition(waitingFor(drainer), Map.of()));
        });
    }

    /** Only a guard needs the writers' figures, so they are fetched only while there is one. */
    private void pace(Pacer pacer) {
        CompletableFuture<Optional<Map<String, Condition>>> conditions = Pacer.isGuarding(metadata.state())
                ? metadata.conditions().thenApply(Optional::of).exceptionally(unknown -> Optional.empty())
                : completedFuture(Optional.empty());
        Runnable again = () -> loop.schedule(PACE_EVERY, () -> pace(pacer));
        loop.when(
                conditions.thenCompose(known -> pacer.plan(metadata.state(), known)
                        .map(metadata::commit)
                        .orElseGet(() -> completedFuture(metadata.state()))),
                state -> again.run(),
                lost -> again.run());
    }

    private String waitingFor(Drainer drainer) {
        if (!Balancer.isEven(metadata.state())) {
            return "an even spread of shards";
        }
        return hasNodesToMove() ? "work to move off removed nodes, or onto new ones" : drainer.trouble();
    }

    private boolean hasNodesToMove() {
        ClusterState state = metadata.state();
        return state.members().keySet().stream().anyMatch(state::isLeaving) || new ReplicaMover(state).hasWork();
    }

    /** Two coordinators that drain at once are safe, but would keep cancelling each other's copies. */
    private boolean isFirst(String name) {
        return metadata.state().members(Role.COORDINATOR).stream()
                .filter(Member::up)
                .limit(1)
                .anyMatch(first -> first.name().equals(name));
    }

    private static Optional<Command> clear(ClusterState state) {
        Set<Integer> held = state.held();
        List<Integer> due = state.shards().stream()
                .filter(shard -> !shard.target().equals(shard.desired()) && !held.contains(shard.number()))
                .map(Shard::number)
                .toList();
        return due.isEmpty()
                ? Optional.empty()
                : Optional.of(new Command.Clear(state.order().version(), due));
    }

    /** The clock only sets how eager this is. The state machine checks the consumers again when it applies the trim. */
    private static Optional<Command> trim(ClusterState state, long nowMicros) {
        long expiredMicros =
                nowMicros - TimeUnit.MILLISECONDS.toMicros(state.settings().retentionMillis());
        List<SegmentId> keep = new ArrayList<>();
        for (Shard shard : state.shards()) {
            Chain chain = shard.chain();
            chain.segments().stream()
                    .filter(segment -> segment.end() == null || segment.end().atMicros() > expiredMicros)
                    .map(Segment::id)
                    .findFirst()
                    .filter(id -> chain.trim(id, state.needed(shard.number()))
                                    .segments()
                                    .size()
                            < chain.segments().size())
                    .ifPresent(keep::add);
        }
        return keep.isEmpty() ? Optional.empty() : Optional.of(new Command.Trim(keep));
    }
}
