package dev.shardlog.query;

import dev.shardlog.documents.mapping.Names;
import dev.shardlog.documents.values.Json;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.routing.Access;
import dev.shardlog.runtime.Failure;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.JsonNode;
import tools.jackson.databind.node.ObjectNode;

/** Runs {@code _explain}, as a search for one document in which the query only scores. It lives on a loop. */
public final class Explaining {
    private final Access access;
    private final Searching searching;

    Explaining(Access access, Searching searching) {
        this.access = access;
        this.searching = searching;
    }

    /** @param name an index, or an alias of one */
    public CompletableFuture<JsonReply> explain(String name, String id, SearchParameters parameters, byte[] body) {
        SearchParameters plain = parameters.only(SearchParameters.FOR_REPLICAS);
        return searching
                .read(parameters.token(), body, json -> searchFor(id, parameters, json))
                .thenCompose(search -> access.read(state -> Names.onlyIndex(state, name))
                        .thenCompose(index -> searching
                                .search(index, plain, search)
                                .thenCompose(found -> searching.read(parameters.token(), found.json(), json -> {
                                    JsonNode hit = json.at("/hits/hits/0");
                                    return new JsonReply(
                                            hit.isMissingNode() ? 404 : 200,
                                            Json.writeAsSpelled(word(index, id, hit)),
                                            found.lagMillis());
                                }))));
    }

    private static byte[] searchFor(String id, SearchParameters parameters, JsonNode body) {
        Json.allow("explain", body, "query");
        SearchRequest.checkCount(body, parameters);
        JsonNode query = parameters.over(body).get("query");
        if (query == null) {
            throw Failure.invalid("[_explain] needs a [query], or [q]");
        }
        ObjectNode search = Json.object().put("explain", true).put("_source", false);
        ObjectNode bool = search.putObject("query").putObject("bool");
        bool.putArray("should").add(query);
        bool.withObject("/filter/ids").putArray("values").add(id);
        return Json.writeAsSpelled(search);
    }

    private static ObjectNode word(String index, String id, JsonNode hit) {
        JsonNode own = hit.at("/_explanation/details/0");
        ObjectNode json = Json.object().put("_index", index).put("_id", id).put("matched", !own.isMissingNode());
        if (!own.isMissingNode()) {
            json.set("explanation", own);
        } else if (!hit.isMissingNode()) {
            json.putObject("explanation")
                    .put("value", 0.0)
                    .put("description", "no match")
                    .putArray("details");
        }
        return json;
    }
}
