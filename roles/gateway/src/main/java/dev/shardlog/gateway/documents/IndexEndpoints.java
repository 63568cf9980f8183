package dev.shardlog.gateway.documents;

import static dev.shardlog.gateway.documents.IndexSelection.inertAnd;
import static dev.shardlog.gateway.http.Permission.OPERATE;
import static dev.shardlog.gateway.http.Permission.READ;
import static dev.shardlog.gateway.http.Permission.READ_OR_WRITE;
import static dev.shardlog.gateway.http.Permission.WRITE;
import static java.util.Objects.requireNonNullElse;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.documents.mapping.IndexTemplates;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.gateway.calls.Operators;
import dev.shardlog.gateway.calls.OrderSubjects;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.names.IndexClient;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;

/** Indexes, mappings and aliases. The index client reads the bodies and words the answers. */
public final class IndexEndpoints {

    private IndexEndpoints() {}

    /** Adds a route that answers with a member for each index of the path's expression. */
    private static void addListing(
            RouteTable routes,
            IndexClient indexes,
            String path,
            BiFunction<ApiCall, String, CompletableFuture<JsonReply>> list) {
        routes.add(
                READ,
                "GET " + path,
                call -> Replies.of(IndexSelection.of(call, indexes)
                        .thenCompose(names -> names.isEmpty()
                                ? completedFuture(JsonReply.of(200, Json.object()))
                                : list.apply(call, names))
                        .thenApply(reply -> {
                            if (!call.flag("allow_no_indices", true)
                                    && Arrays.equals(reply.json(), Json.write(Json.object()))) {
                                throw Names.noSuchIndex(call.indexes());
                            }
                            return reply;
                        })),
                inertAnd("ignore_unavailable", "allow_no_indices", "flat_settings"));
    }

    private static void addSettings(
            RouteTable routes, Operators operators, IndexClient indexes, Function<ApiCall, IndexClient> by) {
        for (String index : List.of("", "/{index}")) {
            for (String names : List.of("", "/{name}")) {
                addListing(
                        routes,
                        indexes,
                        index + "/_settings" + names,
                        (call, list) -> indexes.by(call.caller())
                                .settings(
                                        list,
                                        requireNonNullElse(call.optional("name"), "*"),
                                        call.flag("flat_settings", false)));
            }
            routes.addWithBody(
                    READ,
                    "GET,POST " + index + "/_analyze",
                    call -> Replies.of(indexes.analyze(call.optional("index"), call.body(), call.caller())));
        }
        routes.addWithBody(
                WRITE,
                "PUT /{index}/_settings",
                operators.order(
                        call -> OrderSubjects.indexSettings(call, operators.state()),
                        call -> Replies.of(by.apply(call).configure(call.indexes(), call.body()))),
                inertAnd("flat_settings", "preserve_existing=false"));
    }

    private static void addTemplates(
            RouteTable routes, Operators operators, IndexClient indexes, Function<ApiCall, IndexClient> by) {
        for (IndexTemplates kind : IndexTemplates.values()) {
            String path = kind == IndexTemplates.LEGACY ? "/_template" : "/_index_template";
            for (String name : List.of("", "/{name}")) {
                routes.add(
                        READ,
                        "GET " + path + name,
                        call -> Replies.of(indexes.templates(kind).list(call.optional("name"))),
                        inertAnd());
            }
            routes.addWithBody(
                    OPERATE,
                    "PUT,POST " + path + "/{name}",
                    operators.order(
                            OrderSubjects::template,
                            call -> Replies.of(by.apply(call)
                                    .templates(kind)
                                    .put(call.variable("name"), call.body(), call.flag("create", false)))),
                    inertAnd("create", "cause"));
            routes.add(
                    OPERATE,
                    "DELETE " + path + "/{name}",
                    operators.order(
                            OrderSubjects::template,
                            call -> Replies.of(by.apply(call).templates(kind).remove(call.variable("name")))),
                    inertAnd());
        }
    }

    public static void addTo(RouteTable routes, Operators operators, IndexClient indexes) {
        Function<ApiCall, IndexClient> by = call -> indexes.by(call.caller(), call.asOrder()::commit);
        addSettings(routes, operators, indexes, by);
        addTemplates(routes, operators, indexes, by);
        routes.addWithBody(
                WRITE,
                "PUT /{index}",
                operators.addition(
                        OrderSubjects::indexes,
                        call -> Replies.of(by.apply(call).create(call.variable("index"), call.body()))),
                inertAnd());
        addListing(
                routes,
                indexes,
                "/{index}",
                (call, list) -> indexes.by(call.caller()).describe(list, call.flag("flat_settings", false)));
        routes.addWithBody(
                WRITE,
                "PUT /_log/mappings/{index}",
                operators.addition(
                        OrderSubjects::indexes,
                        call -> Replies.of(by.apply(call).createWhole(call.variable("index"), call.body()))));
        routes.add(
                READ_OR_WRITE,
                "GET /_log/mappings/{name}",
                call -> Replies.of(
                        call.flag("as_new", false)
                                ? indexes.mappingIfCreated(call.variable("name"))
                                : indexes.mappingForWrites(call.variable("name"))),
                "as_new");
        routes.add(
                OPERATE,
                "DELETE /{index}",
                operators.deletion(call ->
                        Replies.of(by.apply(call).delete(call.indexes(), call.flag("ignore_unavailable", false)))),
                inertAnd("ignore_unavailable"));
        routes.addWithBody(
                WRITE,
                "PUT,POST /{index}/_mapping",
                operators.addition(
                        call -> OrderSubjects.mapping(call, operators.state()),
                        call -> Replies.of(by.apply(call)
                                .extend(call.index(), call.body(), call.query().get("generation")))),
                inertAnd("allow_no_indices", "generation"));
        routes.addWithBody(
                OPERATE,
                "POST /_aliases",
                operators.order(
                        OrderSubjects::aliases,
                        call -> Replies.of(by.apply(call).changeAliases(call.body()))),
                inertAnd());
        for (String path : List.of("/{index}/_alias/{name}", "/{index}/_aliases/{name}")) {
            routes.addWithBody(
                    OPERATE,
                    "PUT,POST " + path,
                    operators.order(
                            OrderSubjects::aliases,
                            call -> Replies.of(
                                    by.apply(call).addAlias(call.indexes(), call.variable("name"), call.body()))),
                    inertAnd());
            routes.add(
                    OPERATE,
                    "DELETE " + path,
                    operators.order(
                            OrderSubjects::aliases,
                            call -> Replies.of(by.apply(call).removeAliases(call.indexes(), call.variable("name")))),
                    inertAnd());
        }
        for (String path : List.of("/_mapping", "/{index}/_mapping")) {
            addListing(
                    routes,
                    indexes,
                    path,
                    (call, list) -> indexes.by(call.caller()).mapping(list));
        }
        for (String path :
                List.of("/_aliases", "/_alias", "/_alias/{name}", "/{index}/_alias", "/{index}/_alias/{name}")) {
            routes.add(
                    READ,
                    "GET " + path,
                    call -> Replies.of(indexes.by(call.caller()).aliases(call.indexes(), call.optional("name"))),
                    inertAnd());
        }
    }
}
