package dev.shardlog.gateway.documents;

import static dev.shardlog.gateway.http.Permission.OPERATE;
import static dev.shardlog.gateway.http.Permission.READ;
import static dev.shardlog.gateway.http.Permission.READ_OR_WRITE;
import static dev.shardlog.gateway.http.Permission.WRITE;

import dev.shardlog.gateway.calls.Operators;
import dev.shardlog.gateway.calls.OrderSubjects;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.query.names.IndexClient;
import java.util.List;
import java.util.function.Function;

/** Indexes, mappings and aliases. The index client reads the bodies and words the answers. */
public final class IndexEndpoints {
    private IndexEndpoints() {}

    public static void addTo(RouteTable routes, Operators operators, IndexClient indexes) {
        Function<ApiCall, IndexClient> by = call -> indexes.by(call.caller(), call.asOrder()::commit);
        routes.addWithBody(
                WRITE,
                "PUT /{index}",
                operators.addition(
                        OrderSubjects::indexes,
                        call -> Replies.of(by.apply(call).create(call.variable("index"), call.body()))));
        routes.add(READ, "GET /{index}", call -> Replies.of(indexes.describe(call.indexes())));
        routes.add(
                READ_OR_WRITE,
                "GET /_log/mappings/{name}",
                call -> Replies.of(indexes.mappingForWrites(call.variable("name"))));
        routes.add(
                OPERATE,
                "DELETE /{index}",
                operators.order(
                        OrderSubjects::deletion,
                        call -> Replies.of(
                                by.apply(call).delete(call.indexes(), call.flag("ignore_unavailable", false)))),
                "ignore_unavailable");
        routes.addWithBody(
                WRITE,
                "PUT,POST /{index}/_mapping",
                operators.addition(
                        call -> OrderSubjects.mapping(call, operators.state()),
                        call -> Replies.of(by.apply(call).extend(call.index(), call.body()))));
        routes.addWithBody(
                OPERATE,
                "POST /_aliases",
                operators.order(
                        OrderSubjects::aliases,
                        call -> Replies.of(by.apply(call).changeAliases(call.body()))));
        for (String path : List.of("/{index}/_alias/{name}", "/{index}/_aliases/{name}")) {
            routes.addWithBody(
                    OPERATE,
                    "PUT,POST " + path,
                    operators.order(
                            OrderSubjects::aliases,
                            call -> Replies.of(
                                    by.apply(call).addAlias(call.indexes(), call.variable("name"), call.body()))));
            routes.add(
                    OPERATE,
                    "DELETE " + path,
                    operators.order(
                            OrderSubjects::aliases,
                            call -> Replies.of(by.apply(call).removeAliases(call.indexes(), call.variable("name")))));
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
