package dev.shardlog.gateway.http;

import static dev.shardlog.runtime.Principal.Right.OPERATE;
import static dev.shardlog.runtime.Principal.Right.READ;
import static dev.shardlog.runtime.Principal.Right.WRITE;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Principal.Right;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.regex.Pattern;

/** Which rights open which route. The first rule that fits decides, and a route that none fits needs {@code operate}. */
public final class Rights {
    private record Rule(Pattern routes, List<Right> anyOf) {}

    private static final List<Rule> RULES = List.of(
            rule("GET /(_log/routes)?", READ, WRITE, OPERATE),
            rule("GET /_tokens", OPERATE),
            rule("GET /_log/shards/\\{shard}/.*", READ),
            rule("GET /(metrics|_(cluster|log|cat|console)/.*)", READ, OPERATE),
            rule("(PUT|POST) /_log/consumers/\\{name}(/_commit)?", READ),
            rule("POST /_log/(producers|_rejections)", WRITE),
            rule("GET .*|POST (/\\{index})?/_(search|msearch|count|mget|refresh)", READ),
            rule("DELETE /\\{index}/_doc/.*|(PUT|POST) /(\\{index}(?!/_alias).*|_bulk)", WRITE));

    private Rights() {}

    /** Takes a method and a path's pattern, such as {@code POST /{index}/_append}. */
    public static List<Right> anyOf(String route) {
        return RULES.stream()
                .filter(rule -> rule.routes().matcher(route).matches())
                .map(Rule::anyOf)
                .findFirst()
                .orElse(List.of(OPERATE));
    }

    public static CompletableFuture<Reply> forbidden(String reason) {
        return completedFuture(Replies.error(ApiError.of(403, "security_exception", reason)));
    }

    private static Rule rule(String routes, Right... anyOf) {
        return new Rule(Pattern.compile(routes), List.of(anyOf));
    }
}
