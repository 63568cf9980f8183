package dev.shardlog.gateway;

import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.search.SearchClient;
import java.util.concurrent.CompletableFuture;

/** Refreshes and digests. The search client words the answers. */
final class SearchEndpoints {
    private final SearchClient search;

    SearchEndpoints(SearchClient search) {
        this.search = search;
    }

    CompletableFuture<Reply> refresh(ApiCall call) {
        return Replies.of(search.refresh(call.indexes()));
    }

    CompletableFuture<Reply> digest(ApiCall call) {
        return Replies.of(search.digest(call.shard()));
    }
}
