package dev.shardlog.gateway.operate;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.client.api.SwitchOrder.Trial;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Has every writer that owns a shard append and read on a backend. Each is pinged meanwhile, which tells one that
 * waits for the backend, and is waited for, from one that is paused or cut off, and is not. Nor is one that loses its shards
 * meanwhile, as a writer that reaches no backend soon does.
 */
final class Trials {
    static final String PASSED = "passed";
    static final String FAILED = "failed";
    static final String UNREACHABLE = "unreachable";

    private static final Duration TRIAL_LIMIT = Duration.ofSeconds(5);
    private static final Duration PING_EVERY = Duration.ofMillis(50);
    private static final Duration SILENCE = Duration.ofSeconds(1);

    /** Once one writer has vouched for the backend, a silent one is worth less of the operator's time. */
    private static final Duration SILENCE_AFTER_A_PASS = Duration.ofMillis(250);

    private static final int ATTEMPTS = 3;

    private final class Attempt {
        final Member writer;
        long heardNs = loop.nowNs();
        boolean pinging;

        @Nullable
        Trial outcome;

        Attempt(Member writer) {
            this.writer = writer;
        }

        void end(String how, long appendMicros, String reason) {
            outcome = new Trial(writer.name(), how, appendMicros, reason);
            anyPassed |= how.equals(PASSED);
            conclude();
        }

        boolean isSilent() {
            return loop.hasElapsed(heardNs, anyPassed ? SILENCE_AFTER_A_PASS : SILENCE);
        }
    }

    private final Loop loop;
    private final ClusterCalls cluster;
    private final Supplier<ClusterState> latest;
    private final String backend;
    private final boolean firstPassSuffices;
    private final List<Attempt> attempts = new ArrayList<>();
    private final CompletableFuture<List<Trial>> result = new CompletableFuture<>();
    private boolean anyPassed;

    private Trials(
            Loop loop, ClusterCalls cluster, Supplier<ClusterState> latest, String backend, boolean firstPassSuffices) {
        this.loop = loop;
        this.cluster = cluster;
        this.latest = latest;
        this.backend = backend;
        this.firstPassSuffices = firstPassSuffices;
    }

    /** Never fails. */
    static CompletableFuture<List<Trial>> run(
            Loop loop, ClusterCalls cluster, Supplier<ClusterState> latest, String backend, boolean firstPassSuffices) {
        ClusterState state = latest.get();
        Set<String> owners =
                state.shards().stream().filter(Shard::isOpen).map(Shard::owner).collect(Collectors.toSet());
        Trials trials = new Trials(loop, cluster, latest, backend, firstPassSuffices);
        state.members(Role.WRITER).stream()
                .filter(writer -> writer.up() && owners.contains(writer.name()))
                .forEach(writer -> trials.attempts.add(trials.new Attempt(writer)));
        trials.attempts.forEach(attempt -> trials.start(attempt, ATTEMPTS));
        trials.watch();
        return trials.result;
    }

    private void start(Attempt attempt, int left) {
        loop.when(
                cluster.tryBackend(attempt.writer.address(), backend, TRIAL_LIMIT),
                passed -> attempt.end(PASSED, passed.appendMicros(), ""),
                failure -> {
                    // A trial's segment dies if its shard happens to link meanwhile, which says nothing of the backend.
                    if (!failure.isTransient() && left > 1) {
                        start(attempt, left - 1);
                    } else {
                        loop.when(
                                cluster.ping(attempt.writer.address(), SILENCE),
                                pong -> attempt.end(FAILED, 0, failure.getMessage()),
                                silent -> attempt.end(UNREACHABLE, 0, ""));
                    }
                });
    }

    private void watch() {
        Set<String> owners = latest.get().shards().stream().map(Shard::owner).collect(Collectors.toSet());
        if (attempts.stream().anyMatch(attempt -> owners.contains(attempt.writer.name()))) {
            attempts.removeIf(attempt -> !owners.contains(attempt.writer.name()));
        }
        conclude();
        if (result.isDone()) {
            return;
        }
        for (Attempt attempt : attempts) {
            if (attempt.outcome == null && !attempt.pinging) {
                attempt.pinging = true;
                loop.when(
                        cluster.ping(attempt.writer.address(), SILENCE),
                        pong -> {
                            attempt.heardNs = loop.nowNs();
                            attempt.pinging = false;
                        },
                        silent -> attempt.pinging = false);
            }
        }
        loop.schedule(PING_EVERY, this::watch);
    }

    private void conclude() {
        if ((anyPassed && firstPassSuffices)
                || attempts.stream().allMatch(attempt -> attempt.outcome != null || attempt.isSilent())) {
            result.complete(attempts.stream()
                    .map(attempt -> requireNonNullElse(
                            attempt.outcome,
                            new Trial(attempt.writer.name(), attempt.isSilent() ? UNREACHABLE : "running", 0, "")))
                    .toList());
        }
    }
}
