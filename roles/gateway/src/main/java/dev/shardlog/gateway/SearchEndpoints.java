package dev.shardlog.gateway;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Failure;
import dev.shardlog.search.SearchClient;
import java.util.concurrent.CompletableFuture;

/** Documents and search. The search client reads the bodies and words the answers. */
final class SearchEndpoints {
    private final Metadata metadata;
    private final SearchClient search;

    SearchEndpoints(Metadata metadata, SearchClient search) {
        this.metadata = metadata;
        this.search = search;
    }

    CompletableFuture<Reply> createIndex(ApiCall call) {
        return onIndex(indexers().createIndex(call.index(), call.body()));
    }

    CompletableFuture<Reply> mapping(ApiCall call) {
        return onIndex(indexers().mapping(call.index()));
    }

    CompletableFuture<Reply> get(ApiCall call) {
        return onIndex(indexers().get(call.index(), call.variable("id")));
    }

    CompletableFuture<Reply> refresh(ApiCall call) {
        return onIndex(indexers().refresh(call.index()));
    }

    CompletableFuture<Reply> count(ApiCall call) {
        return onIndex(indexers().count(call.index(), call.body()));
    }

    CompletableFuture<Reply> search(ApiCall call) {
        return onIndex(indexers().search(call.index(), call.body()));
    }

    CompletableFuture<Reply> digest(ApiCall call) {
        int shard = Surveyor.known(metadata).shard(call.shard()).number();
        return indexers().digest(shard).thenApply(reply -> Replies.json(reply.status(), reply.json()));
    }

    private SearchClient indexers() {
        if (Surveyor.known(metadata).settings().expected(Role.INDEXER).isEmpty()) {
            throw Failure.invalid("this cluster was created with no indexers, so it is a plain log with no documents or"
                    + " search; read it with GET /_log/shards/N/records");
        }
        return search;
    }

    private static CompletableFuture<Reply> onIndex(CompletableFuture<dev.shardlog.search.Reply> answer) {
        return answer.handle((reply, error) -> error == null
                ? Replies.json(reply.status(), reply.json())
                : Replies.error(ApiError.aboutIndex(Failure.of(error))));
    }
}
