package dev.shardlog.gateway.documents;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.query.names.IndexClient;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;

/** The parameters that say which indexes a path's names and patterns stand for. */
public final class IndexSelection {
    /** No index is closed, hidden or throttled, every answer is current, and a change has a deadline of its own. */
    private static final List<String> INERT = List.of(
            "timeout",
            "master_timeout",
            "cluster_manager_timeout",
            "wait_for_active_shards",
            "local",
            "ignore_throttled",
            "expand_wildcards=open",
            "expand_wildcards=all",
            "expand_wildcards=open,closed",
            "include_defaults=false",
            "ignore_unavailable=false",
            "allow_no_indices=true");

    private IndexSelection() {}

    /** A route's own parameters, and the defaults that clients spell out. */
    public static String[] inertAnd(String... own) {
        return Stream.concat(Stream.of(own), INERT.stream()).toArray(String[]::new);
    }

    /** The path's expression, after {@code ignore_unavailable}. It may be empty. */
    static CompletableFuture<String> of(ApiCall call, IndexClient indexes) {
        return call.flag("ignore_unavailable", false)
                ? indexes.withoutMissing(call.indexes())
                : completedFuture(call.indexes());
    }
}
