package dev.shardlog.gateway.documents;

import static dev.shardlog.gateway.http.Permission.OPERATE;
import static dev.shardlog.gateway.http.Permission.READ;
import static dev.shardlog.gateway.http.Permission.WRITE;

import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.query.IndexClient;
import java.util.List;

/** Indexes, mappings and aliases. The index client reads the bodies and words the answers. */
public final class IndexEndpoints {
    private IndexEndpoints() {}

    public static void addTo(RouteTable routes, IndexClient indexes) {
        routes.addWithBody(
                WRITE,
                "PUT /{index}",
                call -> Replies.of(indexes.by(call.caller()).create(call.variable("index"), call.body())));
        routes.add(READ, "GET /{index}", call -> Replies.of(indexes.describe(call.indexes())));
        routes.add(
                OPERATE,
                "DELETE /{index}",
                call -> Replies.of(
                        indexes.by(call.caller()).delete(call.indexes(), call.flag("ignore_unavailable", false))),
                "ignore_unavailable");
        routes.addWithBody(
                WRITE, "PUT,POST /{index}/_mapping", call -> Replies.of(indexes.extend(call.index(), call.body())));
        routes.addWithBody(
                OPERATE,
                "POST /_aliases",
                call -> Replies.of(indexes.by(call.caller()).changeAliases(call.body())));
        for (String path : List.of("/{index}/_alias/{name}", "/{index}/_aliases/{name}")) {
            routes.addWithBody(
                    OPERATE,
                    "PUT,POST " + path,
                    call -> Replies.of(
                            indexes.by(call.caller()).addAlias(call.indexes(), call.variable("name"), call.body())));
            routes.add(
                    OPERATE,
                    "DELETE " + path,
                    call -> Replies.of(indexes.by(call.caller()).removeAliases(call.indexes(), call.variable("name"))));
        }
        for (String path : List.of("/_mapping", "/{index}/_mapping")) {
            routes.add(READ, "GET " + path, call -> Replies.of(indexes.mapping(call.indexes())));
        }
        for (String path :
                List.of("/_aliases", "/_alias", "/_alias/{name}", "/{index}/_alias", "/{index}/_alias/{name}")) {
            routes.add(READ, "GET " + path, call -> Replies.of(indexes.aliases(call.indexes(), call.optional("name"))));
        }
    }
}
