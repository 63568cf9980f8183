package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Shard;
import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import java.util.function.Function;

/** Clears shards to switch, evens out their owners, and trims what nobody needs. */
public final class Coordinator {
    private static final Duration TICK = Duration.ofMillis(250);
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

    public Coordinator(Loop loop, Metadata metadata, Presence presence) {
        this.loop = loop;
        this.metadata = metadata;
        Balancer balancer = new Balancer(loop);
        Duty switching = new Duty(Coordinator::clear);
        Duty balancing = new Duty(balancer::plan);
        Duty trimming = new Duty(state -> trim(state, loop.wallMicros()));
        metadata.onChange(switching::run);
        loop.every(TRIM_EVERY, trimming::run);
        loop.every(TICK, () -> {
            switching.run();
            balancing.run();
            presence.report(
                    metadata.state().version() == 0
                            ? Condition.STARTING
                            : new Condition(
                                    Balancer.isEven(metadata.state()) ? "" : "an even spread of shards", Map.of()));
        });
    }

    private static Optional<Command> clear(ClusterState state) {
        List<Integer> held = state.shards().stream()
                .filter(shard -> !shard.target().equals(shard.desired()))
                .map(Shard::number)
                .toList();
        return held.isEmpty()
                ? Optional.empty()
                : Optional.of(new Command.Clear(state.order().version(), held));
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
