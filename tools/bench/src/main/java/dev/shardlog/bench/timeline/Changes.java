package dev.shardlog.bench.timeline;

import dev.shardlog.bench.Calls;
import dev.shardlog.bench.Stage;
import dev.shardlog.bench.nodes.BenchNode;
import dev.shardlog.bench.nodes.Nodes;
import dev.shardlog.bench.verdict.Promise;
import dev.shardlog.client.api.BackendList;
import dev.shardlog.client.api.Status;
import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Failure;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** What an operator does amid random faults: adds a node, later removes one of its role, and drains backends. */
final class Changes {
    private static final double LEAVE_LIMIT_S = 120;
    private static final Duration POLL = Duration.ofMillis(200);
    private static final long DRAIN_BYTES_PER_SECOND = 50_000_000;

    private final Stage stage;
    private final Nodes nodes;
    private final RandomGenerator random;
    private final List<Role> roles;
    private @Nullable BenchNode added;
    private @Nullable BenchNode leaving;

    Changes(Stage stage, Nodes nodes) {
        this.stage = stage;
        this.nodes = nodes;
        this.random = stage.random("random changes");
        this.roles = Stream.of(Role.WRITER, Role.BROKER, Role.OBJECT_LOG, Role.INDEXER, Role.COORDINATOR)
                .filter(role -> !nodes.of(role.label()).isEmpty())
                .toList();
    }

    /** Adds a node, or orders one removed if the last call added one. It returns at once, so faults meet the change. */
    void begin() throws IOException, InterruptedException {
        BenchNode newcomer = added;
        if (newcomer == null) {
            added = nodes.add(roles.get(random.nextInt(roles.size())));
            stage.say().accept("added " + added.name());
            return;
        }
        // The run talks to the first writers and indexers, so those stay.
        List<BenchNode> peers = newcomer.role() == Role.WRITER || newcomer.role() == Role.INDEXER
                ? List.of(newcomer)
                : nodes.of(newcomer.role().label());
        BenchNode chosen = peers.get(random.nextInt(peers.size()));
        try {
            Calls.insist(() -> stage.api().removeNode(chosen.name()));
        } catch (Failure refusal) {
            if (refusal.kind() != Failure.Kind.CONFLICT) {
                throw refusal;
            }
            stage.say().accept("removing " + chosen.name() + " was refused: " + refusal.getMessage());
            return;
        }
        stage.say().accept("removing " + chosen.name());
        added = null;
        leaving = chosen;
    }

    /** Waits for a node that is being removed to leave, stops it and returns it. No fault may be under way. */
    Optional<BenchNode> finish() throws IOException, InterruptedException {
        BenchNode node = leaving;
        leaving = null;
        if (node == null) {
            return Optional.empty();
        }
        double startS = stage.clock().nowS();
        boolean left = hasLeft(node);
        while (!left && stage.clock().nowS() - startS < LEAVE_LIMIT_S) {
            Thread.sleep(POLL);
            left = hasLeft(node);
        }
        stage.verdict().check(Promise.THE_CLUSTER_HEALS, left, () -> node.name() + " has not left");
        if (!left) {
            return Optional.empty();
        }
        nodes.remove(node);
        stage.say().accept(node.name() + " has left");
        return Optional.of(node);
    }

    private boolean hasLeft(BenchNode node) throws InterruptedException {
        return Calls.attempt(stage.api().status())
                .filter(Status::confirmed)
                .filter(status ->
                        status.nodes().stream().noneMatch(view -> view.name().equals(node.name())))
                .isPresent();
    }

    /** Drains a backend as soon as no shard is ordered onto it, if that is before {@code untilS}. Any thread may call. */
    void drain(String backend, String to, double untilS) throws InterruptedException {
        while (stage.clock().nowS() < untilS) {
            try {
                Calls.await(stage.api().drain(backend, new BackendList.DrainOrder(to, DRAIN_BYTES_PER_SECOND)));
                stage.say().accept("draining " + backend);
                stage.clock().sleepUntil(untilS);
            } catch (Failure notYet) {
                Thread.sleep(POLL);
            }
        }
        Calls.insist(() -> stage.api().excludeFromFallback(backend, false));
    }
}
