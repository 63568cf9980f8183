package dev.shardlog.coordinator;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.detour.NodeDetourServer;
import dev.shardlog.cluster.status.BucketTries;
import dev.shardlog.loglet.Backend;
import dev.shardlog.runtime.Condition;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** Runs each planner of this package at its own rhythm, and commits what it proposes. */
public final class Coordinator {
    private static final Duration TICK = Duration.ofMillis(250);
    private static final Duration PACE_EVERY = Duration.ofMillis(100);
    private static final Duration ARRANGE_EVERY = Duration.ofSeconds(1);
    private static final Duration KEEP_BASES_EVERY = Duration.ofSeconds(1);

    /** A segment waits up to this long for its age to be counted, and again to be trimmed. Brokers hold that much more. */
    private static final Duration TRIM_EVERY = Duration.ofMillis(250);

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
                    loop.after(metadata.commit(command), () -> busy = false);
                });
            }
        }
    }

    private final Loop loop;
    private final Metadata metadata;
    private final ReplicaMover mover;
    private final Pacer pacer;

    /** What the nodes said last, while the spread is uneven. */
    private Map<String, Condition> conditions = Map.of();

    /** @param tails {@code LogReader::tails} */
    public Coordinator(
            Loop loop,
            Network network,
            Metadata metadata,
            Presence presence,
            Function<String, Backend> backends,
            Function<List<Integer>, CompletableFuture<Map<Integer, Long>>> tails) {
        this.loop = loop;
        this.metadata = metadata;
        this.mover = new ReplicaMover(loop::nowNs);
        this.pacer = new Pacer(loop, metadata::nowMicros);
        startSwitching();
        startTrimming();
        arrange();
        startWeighing(tails);
        var _ = NodeDetourServer.on(network, metadata);
        startPlacing(presence, new BucketTries(loop, network), new Drainer(loop, presence.name(), metadata, backends));
    }

    private void startSwitching() {
        Duty clearing = new Duty(Clearance::plan);
        metadata.onChange(clearing::run);
        loop.every(TICK, clearing::run);
        pace();
    }

    private void startTrimming() {
        Trimmer trimmer = new Trimmer();
        metadata.onChange(() -> trimmer.observe(metadata.state(), loop.nowNs()));
        loop.every(TRIM_EVERY, new Duty(state -> trimmer.count(state, loop.nowNs()))::run);
        loop.every(
                KEEP_BASES_EVERY,
                new Duty(state -> metadata.knowsTime()
                        ? trimmer.keepBases(state, loop.nowNs(), metadata.nowMicros())
                        : Optional.empty())::run);
        loop.every(TRIM_EVERY, new Duty(state -> trimmer.trim(state, loop.nowNs()))::run);
    }

    private void startWeighing(Function<List<Integer>, CompletableFuture<Map<Integer, Long>>> tails) {
        Heat heat = new Heat();
        Duty weighing = new Duty(heat::plan);
        loop.every(Heat.PERIOD, () -> {
            List<Integer> shards = metadata.state().shardNumbers();
            loop.detach(tails.apply(shards).thenAccept(found -> {
                heat.measure(found, shards.size(), loop.nowNs());
                weighing.run();
            }));
        });
    }

    /** Moves owners and history to where they belong, and reports what is still on its way. */
    private void startPlacing(Presence presence, BucketTries buckets, Drainer drainer) {
        Duty balancing = new Duty(state -> Balancer.plan(state, conditions, buckets::hasJustPassed));
        Duty endingDrains = new Duty(Drainer::finish);
        Duty departures = new Duty(Departures::plan);
        loop.every(TICK, () -> {
            if (Balancer.isEven(metadata.state())) {
                conditions = Map.of();
            } else {
                loop.detach(metadata.conditions().thenAccept(latest -> {
                    conditions = latest;
                    balancing.run();
                }));
            }
            drainer.run();
            endingDrains.run();
            departures.run();
            presence.report(
                    !metadata.state().isCreated()
                            ? Condition.STARTING
                            : new Condition(
                                    waitingFor(drainer),
                                    drainer.figures(),
                                    Stream.concat(mover.problems().stream(), pacer.problems().stream())
                                            .toList()));
        });
    }

    /** Fetching every node's report is the larger cost, so a layout at rest is looked at seldom. */
    private void arrange() {
        CompletableFuture<?> step = metadata.state().layout().isEmpty()
                ? Done.now()
                : metadata.conditions()
                        .thenCompose(conditions -> mover.plan(metadata.state(), conditions)
                                .map(metadata::commit)
                                .orElseGet(() -> completedFuture(metadata.state())));
        loop.after(
                step,
                () -> loop.schedule(metadata.state().layout().isChanging() ? TICK : ARRANGE_EVERY, this::arrange));
    }

    /** Only a guard needs the writers' figures, so they are fetched only while there is one. */
    private void pace() {
        CompletableFuture<Optional<Map<String, Condition>>> figures = Pacer.isGuarding(metadata.state())
                ? metadata.conditions().thenApply(Optional::of).exceptionally(unknown -> Optional.empty())
                : completedFuture(Optional.empty());
        loop.after(
                figures.thenCompose(known -> pacer.plan(metadata.state(), known)
                        .map(metadata::commit)
                        .orElseGet(() -> completedFuture(metadata.state()))),
                () -> loop.schedule(PACE_EVERY, this::pace));
    }

    private String waitingFor(Drainer drainer) {
        List<String> departures = Departures.progress(metadata.state());
        if (!departures.isEmpty()) {
            return String.join(", ", departures);
        }
        if (!Balancer.isEven(metadata.state(), conditions)) {
            return "an even spread of shards";
        }
        return drainer.trouble();
    }
}
