package dev.shardlog.gateway.documents;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.reads.RejectionFinder;
import dev.shardlog.runtime.Failure;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/** Refreshes, digests and rejections. The search client words the answers. */
public final class ReplicaEndpoints {
    private static final int USUAL_PAGE = 100;
    private static final Pattern CURSOR = Pattern.compile("([0-9]{1,9}):([0-9]{1,18})");

    private final SearchClient search;

    public ReplicaEndpoints(SearchClient search) {
        this.search = search;
    }

    public CompletableFuture<Reply> refresh(ApiCall call) {
        return Replies.of(search.refresh(call.indexes(), call.caller().name()));
    }

    public CompletableFuture<Reply> rejections(ApiCall call) {
        return page(search.rejections(), call);
    }

    public CompletableFuture<Reply> doubts(ApiCall call) {
        return page(search.doubts(), call);
    }

    private static CompletableFuture<Reply> page(RejectionFinder finder, ApiCall call) {
        int limit = (int) Math.min(call.number("limit", 0, USUAL_PAGE), RejectionFinder.MAX_PAGE);
        String index = requireNonNullElse(call.query().get("index"), "*");
        return Replies.of(finder.page(index, cursorOf(call.query().get("from")), limit, call.caller()));
    }

    private static RejectionFinder.Cursor cursorOf(@Nullable String text) {
        if (text == null) {
            return RejectionFinder.Cursor.FIRST;
        }
        Matcher parts = CURSOR.matcher(text);
        if (!parts.matches()) {
            throw Failure.invalid("'from' must be SHARD:POSITION, such as the 'next' of the page before");
        }
        return new RejectionFinder.Cursor(Integer.parseInt(parts.group(1)), Long.parseLong(parts.group(2)));
    }

    public CompletableFuture<Reply> digest(ApiCall call) {
        return Replies.of(search.digest(call.shard()));
    }
}
