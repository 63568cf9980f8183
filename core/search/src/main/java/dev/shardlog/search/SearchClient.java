package dev.shardlog.search;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/**
 * Documents and search. It lives on a loop, and its calls never throw. They fail with {@code NOT_FOUND} for a missing
 * index, {@code INVALID} for a bad or unsupported request, {@code CONFLICT} for an index that exists already, and in a
 * passing way when some shard cannot be covered. A request body may be empty.
 */
public final class SearchClient {
    /** @param tails {@code LogReader::tails} */
    public SearchClient(
            Loop loop,
            Network network,
            Metadata metadata,
            Function<List<Integer>, CompletableFuture<Map<Integer, Long>>> tails) {}

    public CompletableFuture<Reply> createIndex(String index, byte[] request) {
        return unavailable();
    }

    public CompletableFuture<Reply> mapping(String index) {
        return unavailable();
    }

    public CompletableFuture<Reply> get(String index, String id) {
        return unavailable();
    }

    public CompletableFuture<Reply> refresh(String index) {
        return unavailable();
    }

    public CompletableFuture<Reply> count(String index, byte[] request) {
        return unavailable();
    }

    public CompletableFuture<Reply> search(String index, byte[] request) {
        return unavailable();
    }

    public CompletableFuture<Reply> digest(int shard) {
        return unavailable();
    }

    private static CompletableFuture<Reply> unavailable() {
        return CompletableFuture.failedFuture(Failure.retryable("no indexer answers"));
    }
}
