package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.SwitchOrder;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Takes orders to move shards. It only stores them; the coordinator and the writers do the rest. */
final class SwitchEndpoint {
    private static final int ATTEMPTS = 8;

    private final Metadata metadata;
    private final Surveyor surveyor;
    private final TargetCheck targets;

    SwitchEndpoint(Metadata metadata, Surveyor surveyor, TargetCheck targets) {
        this.metadata = metadata;
        this.surveyor = surveyor;
        this.targets = targets;
    }

    CompletableFuture<Reply> order(ApiCall call) {
        JsonBody body = JsonBody.parse(call.body(), "to", "shards", "if_version");
        SwitchOrder order = new SwitchOrder(
                body.text("to"),
                body.has("shards") ? body.text("shards") : null,
                body.has("if_version") ? body.number("if_version") : null);
        return surveyor.synced()
                .thenCompose(state -> preflight(command(order, state), state)
                        .thenCompose(obstacle -> obstacle.isPresent()
                                ? completedFuture(Replies.error(ApiError.of(
                                        409, "preflight_failed_exception", "nothing was changed: " + obstacle.get())))
                                : store(order, state, order.ifVersion() == null ? ATTEMPTS : 1)));
    }

    private CompletableFuture<Optional<String>> preflight(Command.Switch command, ClusterState state) {
        if (command.ifVersion() != state.order().version()) {
            // It is a resend or it is stale. The state machine tells which, and neither changes anything.
            return completedFuture(Optional.empty());
        }
        String obstacle = surveyor.obstacles(state).get(command.to());
        boolean rerun = command.shards().stream()
                .allMatch(shard -> state.shard(shard).desired().equals(command.to()));
        return obstacle != null || rerun
                ? completedFuture(Optional.ofNullable(obstacle))
                : targets.obstacle(state, command.to());
    }

    /** Even an order with no condition is stored with one, so that it cannot land long after its answer. */
    private CompletableFuture<Reply> store(SwitchOrder order, ClusterState state, int attempts) {
        Command.Switch command = command(order, state);
        SwitchOrder.Accepted accepted = new SwitchOrder.Accepted(
                command.ifVersion() + 1, command.to(), command.shards().size());
        return metadata.commit(command)
                .thenApply(stored -> Replies.json(202, ApiJson.encode(accepted)))
                .exceptionallyCompose(error -> attempts > 1 && Failure.of(error).kind() == Failure.Kind.CONFLICT
                        ? surveyor.synced().thenCompose(latest -> store(order, latest, attempts - 1))
                        : failedFuture(error));
    }

    private static Command.Switch command(SwitchOrder order, ClusterState state) {
        if (!state.backends().containsKey(order.to())) {
            throw Failure.invalid("no backend '" + order.to() + "'; the backends are "
                    + String.join(", ", state.backends().keySet()));
        }
        long version = requireNonNullElse(order.ifVersion(), state.order().version());
        if (version > state.order().version()) {
            throw Failure.conflict("the order expects version " + version + ", but the latest is "
                    + state.order().version());
        }
        List<Integer> shards = order.shards() == null
                ? Surveyor.allShards(state)
                : ShardSet.parse(order.shards(), state.shards().size());
        // The id comes from the content, so that a resend through another node is recognised.
        long id = UUID.nameUUIDFromBytes((order.to() + shards).getBytes(UTF_8)).getLeastSignificantBits();
        return new Command.Switch(id, version, order.to(), shards);
    }
}
