package dev.shardlog.gateway.calls;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Signs operators' commands, so that the history says who gave them and when. */
public final class Operators {
    private static final Duration NOTE_AWAITED = Duration.ofSeconds(2);
    private static final Duration NOTE_RESENT = Duration.ofMinutes(10);

    private final Loop loop;
    private final Metadata metadata;

    public Operators(Loop loop, Metadata metadata) {
        this.loop = loop;
        this.metadata = metadata;
    }

    public CompletableFuture<ClusterState> commit(ApiCall call, Command command) {
        return metadata.commit(signed(call, command));
    }

    /**
     * Puts in the history an order that took effect while the metadata had no leader. There may be none for a while yet,
     * so the result does not wait long for the line, and does not fail without it.
     */
    public CompletableFuture<Done> note(ApiCall call, String what) {
        Command line = new Command.Noted(what, new Command.Put(Map.of(), Map.of(), List.of()));
        CompletableFuture<Done> waited = new CompletableFuture<>();
        loop.when(
                loop.within(NOTE_AWAITED, "the history", metadata.commit(signed(call, line), NOTE_RESENT)),
                state -> waited.complete(Done.DONE),
                failure -> waited.complete(Done.DONE));
        return waited;
    }

    private Command signed(ApiCall call, Command command) {
        return new Command.Signed(call.caller().name(), metadata.nowMicros(), command);
    }
}
