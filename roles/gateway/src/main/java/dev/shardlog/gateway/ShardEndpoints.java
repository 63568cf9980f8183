package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.client.api.ApiJson;
import dev.shardlog.client.api.ShardList;
import dev.shardlog.client.api.ShardList.SegmentView;
import dev.shardlog.client.api.ShardList.ShardView;
import dev.shardlog.client.api.SwitchOrder;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Shard;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.log.Segment;
import dev.shardlog.protocol.ShardSet;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;

/** Shows where the shards are, and takes orders to move them. */
final class ShardEndpoints {
    private static final int ORDER_ATTEMPTS = 8;

    private final Metadata metadata;
    private final Surveyor surveyor;
    private final Offload offload;

    ShardEndpoints(Metadata metadata, Surveyor surveyor, Offload offload) {
        this.metadata = metadata;
        this.surveyor = surveyor;
        this.offload = offload;
    }

    /** It asks nobody, so that new clients can start while the metadata store is down. */
    CompletableFuture<Reply> routes(ApiCall call) {
        return completedFuture(Replies.ok(Surveyor.known(metadata).routes()));
    }

    CompletableFuture<Reply> list(ApiCall call) {
        boolean withTails = call.flag("tails", true);
        return surveyor.synced()
                .thenCompose(state -> surveyor.tails(state, withTails ? Surveyor.allShards(state) : List.of())
                        .thenCompose(tails -> offload.run(() -> Replies.ok(view(state, tails)))));
    }

    CompletableFuture<Reply> orderSwitch(ApiCall call) {
        JsonBody body = JsonBody.parse(call.body(), "to", "shards", "if_version");
        SwitchOrder order = new SwitchOrder(
                body.text("to"),
                body.has("shards") ? body.text("shards") : null,
                body.has("if_version") ? body.number("if_version") : null);
        return store(order, order.ifVersion() == null ? ORDER_ATTEMPTS : 1);
    }

    /** Even an order with no condition is stored with one, so that it cannot land long after its answer. */
    private CompletableFuture<Reply> store(SwitchOrder order, int attempts) {
        return surveyor.synced().thenCompose(state -> {
            Command.Switch command = command(order, state);
            SwitchOrder.Accepted accepted = new SwitchOrder.Accepted(
                    command.ifVersion() + 1, command.to(), command.shards().size());
            Reply reply = Replies.json(202, ApiJson.encode(accepted));
            if (state.order().equals(new ClusterState.Order(accepted.orderVersion(), command.id()))) {
                return completedFuture(reply);
            }
            String obstacle = surveyor.obstacles(state).get(command.to());
            if (obstacle != null) {
                return completedFuture(Replies.error(
                        ApiError.of(409, "preflight_failed_exception", "nothing was changed: " + obstacle)));
            }
            return metadata.commit(command)
                    .thenApply(stored -> reply)
                    .exceptionallyCompose(
                            error -> attempts > 1 && Failure.of(error).kind() == Failure.Kind.CONFLICT
                                    ? store(order, attempts - 1)
                                    : failedFuture(error));
        });
    }

    private static Command.Switch command(SwitchOrder order, ClusterState state) {
        if (!state.backends().containsKey(order.to())) {
            throw Failure.invalid("no backend '" + order.to() + "'; the backends are "
                    + String.join(", ", state.backends().keySet()));
        }
        List<Integer> shards = order.shards() == null
                ? Surveyor.allShards(state)
                : ShardSet.parse(order.shards(), state.shards().size());
        // The id comes from the content, so that a resend through another node is recognised.
        long id = UUID.nameUUIDFromBytes((order.to() + shards).getBytes(UTF_8)).getLeastSignificantBits();
        return new Command.Switch(
                id, requireNonNullElse(order.ifVersion(), state.order().version()), order.to(), shards);
    }

    /** The backend of the newest durable checkpoint: the one that a takeover would need. */
    static String backendOf(Shard shard) {
        List<Segment> segments = shard.chain().segments();
        for (Segment segment : segments.reversed()) {
            if (segment.checkpointed()) {
                return segment.backend();
            }
        }
        return segments.isEmpty() ? shard.target() : segments.getFirst().backend();
    }

    /** While an earlier target stands, the writer may yet leave the desired backend. */
    static boolean isSettled(Shard shard) {
        return shard.settledOn(shard.desired()) && shard.target().equals(shard.desired());
    }

    private static ShardList view(ClusterState state, Map<Integer, Long> tails) {
        List<ShardView> shards = state.shards().stream()
                .map(shard -> new ShardView(
                        shard.number(),
                        shard.owner().isEmpty() ? null : shard.owner(),
                        backendOf(shard),
                        shard.desired(),
                        shard.target(),
                        isSettled(shard),
                        shard.chain().head(),
                        tails.get(shard.number()),
                        shard.chain().segments().stream()
                                .map(ShardEndpoints::view)
                                .toList()))
                .toList();
        return new ShardList(state.order().version(), shards);
    }

    private static SegmentView view(Segment segment) {
        Segment.End end = segment.end();
        String id = segment.id().toString();
        return end == null
                ? new SegmentView(id, segment.backend(), segment.start(), null, null, null)
                : new SegmentView(
                        id,
                        segment.backend(),
                        segment.start(),
                        segment.positionAfter(end.length()),
                        end.atMicros(),
                        end.bytes());
    }
}
