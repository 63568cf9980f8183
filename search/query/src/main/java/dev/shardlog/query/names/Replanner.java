package dev.shardlog.query.names;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Failure;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Commits a change, and plans it again whenever it loses a race. A commit whose outcome is unknown ends the request, since a new plan
 * could be refused for what the first has done. It lives on a loop.
 */
record Replanner(Access access, IndexClient.Committer committer) {
    CompletableFuture<JsonReply> commit(Function<ClusterState, CompletableFuture<Command.Put>> plan) {
        long startNs = access.loop.nowNs();
        return access.persist(() -> access.metadata
                        .sync()
                        .thenCompose(state -> plan.apply(state).thenCompose(command -> commit(command, startNs)))
                        .exceptionally(Replanner::onlyOvertaken))
                .thenApply(failure -> {
                    if (failure.isPresent()) {
                        throw failure.get();
                    }
                    return JsonReply.of(200, Json.object().put("acknowledged", true));
                });
    }

    /** Gives the failure of a commit that may have landed, and throws any other. */
    private CompletableFuture<Optional<Failure>> commit(Command.Put command, long startNs) {
        if (command.writes().isEmpty()) {
            return completedFuture(Optional.empty());
        }
        long leftNs = ReplicaSelector.PATIENCE.toNanos() - (access.loop.nowNs() - startNs);
        return committer
                .commit(
                        command,
                        Duration.ofNanos(Math.max(
                                leftNs, access.loop.timings().metadataCall().toNanos())))
                .exceptionally(Access::retryConflict)
                .handle((state, error) -> {
                    if (error != null && Failure.of(error).kind() != Failure.Kind.UNKNOWN) {
                        throw Failure.of(error);
                    }
                    return Optional.ofNullable(error).map(Failure::of);
                });
    }

    /** Throws any other error, to be tried again. An order that is overtaken stays so. */
    private static Optional<Failure> onlyOvertaken(Throwable error) {
        if (!Failure.of(error).label().equals(Failure.OVERTAKEN)) {
            throw Failure.of(error);
        }
        return Optional.of(Failure.of(error));
    }
}
