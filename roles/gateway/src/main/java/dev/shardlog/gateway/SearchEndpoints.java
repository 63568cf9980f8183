package dev.shardlog.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Role;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.search.SearchClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/** Documents and search. The search client reads the bodies and words the answers. */
final class SearchEndpoints {
    private static final int MOST_IDS = 200;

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

    /** Each document is as fresh as a get. If one cannot be read, the whole request fails. */
    CompletableFuture<Reply> getMany(ApiCall call) {
        String index = call.index();
        List<CompletableFuture<dev.shardlog.search.Reply>> gets =
                idsOf(call.body()).stream().map(id -> indexers().get(index, id)).toList();
        return onIndex(Futures.all(gets).thenApply(found -> {
            String docs = found.stream()
                    .map(reply -> new String(reply.json(), UTF_8))
                    .collect(Collectors.joining(",", "{\"docs\":[", "]}"));
            return new dev.shardlog.search.Reply(200, docs.getBytes(UTF_8));
        }));
    }

    private static List<String> idsOf(byte[] body) {
        List<String> ids = JsonBody.parse(body, "ids").texts("ids");
        if (ids.isEmpty() || ids.size() > MOST_IDS) {
            throw Failure.invalid("_mget takes 1 to " + MOST_IDS + " ids, not " + ids.size());
        }
        return ids;
    }

    CompletableFuture<Reply> refresh(ApiCall call) {
        return onIndex(indexers().refresh(call.index()));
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
