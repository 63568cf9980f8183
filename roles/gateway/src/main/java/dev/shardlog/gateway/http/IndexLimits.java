package dev.shardlog.gateway.http;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Principal;
import java.util.Set;

/**
 * The routes that are open to a token which is limited to indexes. A new route is closed until it is listed here. One whose body
 * can name an index must pass that name through {@link Principal#allowed}.
 */
final class IndexLimits {
    private static final Set<String> ON_AN_INDEX = Set.of(
            "",
            "/_doc",
            "/_doc/{id}",
            "/_source/{id}",
            "/_create/{id}",
            "/_update/{id}",
            "/_append",
            "/_bulk",
            "/_mget",
            "/_search",
            "/_msearch",
            "/_count",
            "/_explain/{id}",
            "/_refresh",
            "/_mapping",
            "/_settings",
            "/_settings/{name}",
            "/_analyze",
            "/_delete_by_query",
            "/_update_by_query");

    /** A scroll belongs to the token that opened it. */
    private static final Set<String> OTHERS = Set.of(
            "/",
            "/_bulk",
            "/_mget",
            "/_msearch",
            "/_search/scroll",
            "/_search/scroll/{id}",
            "/_log/routes",
            "/_cluster/version");

    private static final String INDEX = "/{index}";

    private IndexLimits() {}

    /** Throws a {@code FORBIDDEN} failure. */
    static void check(Principal caller, Permission permission, String route, RequestTarget target) {
        if (!caller.isLimited()
                || OTHERS.contains(route)
                || (route.equals("/_log/producers") && permission == Permission.WRITE)) {
            return;
        }
        if (!route.startsWith(INDEX) || !ON_AN_INDEX.contains(route.substring(INDEX.length()))) {
            throw new Failure(Failure.Kind.FORBIDDEN, caller.limit() + ", so it cannot use " + route);
        }
        caller.allowed(target.path().getFirst());
    }
}
