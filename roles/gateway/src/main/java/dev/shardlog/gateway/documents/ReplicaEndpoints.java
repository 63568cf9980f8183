package dev.shardlog.gateway.documents;

import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.query.SearchClient;
import java.util.concurrent.CompletableFuture;

/** Refreshes and digests. The search client words the answers. */
public final class ReplicaEndpoints {
    private final SearchClient search;

    public ReplicaEndpoints(SearchClient search) {
        this.search = search;
    }

    public CompletableFuture<Reply> refresh(ApiCall call) {
        return Replies.of(search.refresh(call.indexes()));
    }

    public CompletableFuture<Reply> digest(ApiCall call) {
        return Replies.of(search.digest(call.shard()));
    }
}
