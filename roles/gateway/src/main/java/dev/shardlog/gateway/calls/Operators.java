package dev.shardlog.gateway.calls;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.gateway.http.ApiCall;
import java.util.concurrent.CompletableFuture;

/** Signs operators' commands, so that the history says who gave them and when. */
public final class Operators {
    private final Metadata metadata;

    public Operators(Metadata metadata) {
        this.metadata = metadata;
    }

    public CompletableFuture<ClusterState> commit(ApiCall call, Command command) {
        return metadata.commit(new Command.Signed(call.caller().name(), metadata.nowMicros(), command));
    }
}
