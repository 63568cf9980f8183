package dev.shardlog.query.names;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Failure;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Commits a change that does no harm if it is made twice, and plans it again whenever it loses a race. It lives on a loop. */
record Replanner(Access access, IndexClient.Committer committer) {
    CompletableFuture<JsonReply> commit(Function<ClusterState, CompletableFuture<Command.Put>> plan) {
        return access.persist(() -> access.metadata
                        .sync()
                        .thenCompose(state -> plan.apply(state).thenCompose(command -> commit(state, command)))
                        .handle((state, error) -> onlyOvertaken(error)))
                .thenApply(overtaken -> {
                    if (overtaken.isPresent()) {
                        throw overtaken.get();
                    }
                    return JsonReply.of(200, Json.object().put("acknowledged", true));
                });
    }

    private CompletableFuture<ClusterState> commit(ClusterState state, Command.Put command) {
        return command.writes().isEmpty()
                ? completedFuture(state)
                : committer
                        .commit(command, access.loop.timings().metadataCall())
                        .exceptionally(Access::retryConflict);
    }

    /** Throws any other error, to be tried again. An order that is overtaken stays so. */
    private static Optional<Failure> onlyOvertaken(@Nullable Throwable error) {
        if (error != null && !Failure.of(error).label().equals(Failure.OVERTAKEN)) {
            throw Failure.of(error);
        }
        return Optional.ofNullable(error).map(Failure::of);
    }
}
