package dev.shardlog.gateway.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.gateway.calls.ClusterCalls;
import dev.shardlog.gateway.calls.Surveyor;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Permission;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.log.Gap;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.reads.ChangeClient;
import dev.shardlog.query.reads.ExportClient;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** What another system builds a copy from: an export, and the feed of changes from its positions on. */
public final class FeedEndpoints {
    /** Each may hold a page of a megabyte or two. Those that only wait at the tail do not count. */
    private static final int MOST_PAGES = 32;

    private final Metadata metadata;
    private final ClusterCalls cluster;
    private final ExportClient exports;
    private final ChangeClient changes;
    private final MemoryQueue pages;

    /** Apart from the rest, since a replay may keep its readers waiting. */
    private final MemoryQueue replayedPages;

    private int reads;

    public FeedEndpoints(Loop loop, Metadata metadata, ClusterCalls cluster, SearchClient search) {
        this.metadata = metadata;
        this.cluster = cluster;
        this.exports = search.exports();
        this.changes = search.changes();
        this.pages = new MemoryQueue(loop, MOST_PAGES / 2);
        this.replayedPages = new MemoryQueue(loop, MOST_PAGES / 2);
    }

    public void addTo(RouteTable routes) {
        routes.add(
                Permission.READ,
                "POST /{index}/_export",
                call -> Replies.of(exports.open(call.index(), call.flag("deletions", false), call.caller())),
                "deletions");
        routes.add(Permission.READ, "GET /_log/exports/{part}", this::exportPage, "page");
        routes.add(Permission.READ, "GET /_log/shards/{shard}/changes", this::changes, "from", "limit", "wait");
    }

    private CompletableFuture<Reply> exportPage(ApiCall call) {
        long page = call.number("page", 0, 0);
        return pages.inTurn(1, () -> exports.read(call.variable("part"), page, call.caller()))
                .thenApply(lines -> Reply.of(200, "application/x-ndjson", lines));
    }

    private CompletableFuture<Reply> changes(ApiCall call) {
        int shard = Surveyor.known(metadata).shard(call.shard()).number();
        long from = call.number("from", 0, 0);
        long limit = Math.min(RecordEndpoints.MAX_LIMIT, call.number("limit", 1, RecordEndpoints.DEFAULT_LIMIT));
        Duration wait = call.duration("wait", RecordEndpoints.MAX_WAIT);
        if (reads == RecordEndpoints.MAX_READS) {
            throw new Failure(Failure.Kind.OVERLOADED, "the node has " + reads + " reads of changes open");
        }
        reads++;
        return Replies.of(changes.begin()
                        .thenCompose(on -> tailPast(shard, from, wait))
                        .thenCompose(tail -> tail <= from
                                ? completedFuture(ChangeClient.render(List.of(), from))
                                : changes.read(
                                        call.caller(),
                                        shard,
                                        from,
                                        from + Math.min(limit, tail - from),
                                        pages,
                                        replayedPages)))
                .exceptionally(error -> RecordEndpoints.pointPastGap(metadata, shard, from, Failure.of(error)))
                .whenComplete((reply, error) -> reads--);
    }

    /** At the tail it reads the log, which waits for a write. Either way it fails if the position lies in a gap. */
    private CompletableFuture<Long> tailPast(int shard, long from, Duration wait) {
        return changes.tail(shard)
                .thenCompose(tail -> tail > from || wait.isZero()
                        ? completedFuture(tail)
                        : cluster.read(shard, from, 1, wait).thenCompose(found -> changes.tail(shard)))
                .thenApply(tail -> {
                    Gap gap = metadata.state().shard(shard).chain().gapAt(from);
                    if (gap != null) {
                        throw gap.failure(shard);
                    }
                    return tail;
                });
    }
}
