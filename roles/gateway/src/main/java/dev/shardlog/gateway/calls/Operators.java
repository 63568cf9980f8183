package dev.shardlog.gateway.calls;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Subjects;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Order;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.host.Tokens;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** Takes requests that change the metadata as {@link Order}s. */
public final class Operators {
    private static final Duration NOTE_AWAITED = Duration.ofSeconds(2);
    private static final Duration NOTE_RESENT = Duration.ofMinutes(10);

    private final Loop loop;
    private final Metadata metadata;
    private final RepeatedDeletions repeated;
    private final Order.Intake intake;

    public Operators(Loop loop, Metadata metadata, Tokens tokens) {
        this.repeated = new RepeatedDeletions(metadata);
        this.intake = new Order.Intake(loop, metadata, tokens, repeated);
        this.loop = loop;
        this.metadata = metadata;
    }

    public RouteTable.Endpoint order(Function<ApiCall, Subjects> subjects, RouteTable.Endpoint endpoint) {
        return intake.taking(Order.Effect.MAY_UNDO, subjects, endpoint);
    }

    /** For an order that removes and replaces nothing. */
    public RouteTable.Endpoint addition(Function<ApiCall, Subjects> subjects, RouteTable.Endpoint endpoint) {
        return intake.taking(Order.Effect.ONLY_ADDS, subjects, endpoint);
    }

    /** For an order that deletes the indexes of its path. */
    public RouteTable.Endpoint deletion(RouteTable.Endpoint endpoint) {
        return order(OrderSubjects::deletion, repeated.guarding(endpoint));
    }

    /** The latest that this node has. */
    public ClusterState state() {
        return metadata.state();
    }

    public CompletableFuture<ClusterState> commit(ApiCall call, Command command) {
        return call.asOrder().commit(command, loop.timings().metadataCall());
    }

    /**
     * Puts in the history an order that took effect while the metadata had no leader. There may be none for a while yet,
     * so the result does not wait long for the line, and does not fail without it.
     */
    public CompletableFuture<Done> note(ApiCall call, String what) {

        CompletableFuture<Done> waited = new CompletableFuture<>();
        loop.when(
                loop.within(NOTE_AWAITED, "the history", call.asOrder().record(what, NOTE_RESENT)),
                state -> waited.complete(Done.DONE),
                failure -> waited.complete(Done.DONE));
        return waited;
    }
}
