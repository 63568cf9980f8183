package dev.shardlog.gateway;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Shard;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * The preflight of a switch: every writer that owns a shard appends and reads on the target.
 *
 * <p>The first to succeed settles it. One writer that is paused or cut off must not keep an operator from backing out,
 * and a writer that cannot use the target falls back by itself.
 */
final class TargetCheck {
    private static final Duration TRIAL_LIMIT = Duration.ofSeconds(5);
    private static final Duration PING_LIMIT = Duration.ofSeconds(1);

    private final Loop loop;
    private final ClusterCalls cluster;

    TargetCheck(Loop loop, ClusterCalls cluster) {
        this.loop = loop;
        this.cluster = cluster;
    }

    /** Why the backend cannot take writes, if a writer found that and none found otherwise. Never fails. */
    CompletableFuture<Optional<String>> obstacle(ClusterState state, String backend) {
        Set<String> owners = state.shards().stream()
                .filter(Surveyor::isOpen)
                .map(Shard::owner)
                .collect(Collectors.toSet());
        CompletableFuture<Optional<String>> verdict = new CompletableFuture<>();
        List<CompletableFuture<Optional<String>>> complaints = state.members(Role.WRITER).stream()
                .filter(writer -> writer.up() && owners.contains(writer.name()))
                .map(writer -> complaintOf(writer, backend, () -> verdict.complete(Optional.empty())))
                .toList();
        loop.when(
                Futures.all(complaints),
                all -> verdict.complete(all.stream().flatMap(Optional::stream).findFirst()),
                verdict::completeExceptionally);
        return verdict;
    }

    /** A writer that does not answer a ping says nothing about the backend. */
    private CompletableFuture<Optional<String>> complaintOf(Member writer, String backend, Runnable passed) {
        CompletableFuture<Optional<String>> complaint = new CompletableFuture<>();
        loop.when(
                cluster.ping(writer.address(), PING_LIMIT),
                pong -> loop.when(
                        cluster.tryBackend(writer.address(), backend, TRIAL_LIMIT),
                        took -> {
                            passed.run();
                            complaint.complete(Optional.empty());
                        },
                        failure -> complaint.complete(Optional.of(
                                writer.name() + " cannot use backend '" + backend + "': " + failure.getMessage()))),
                silent -> complaint.complete(Optional.empty()));
        return complaint;
    }
}
