package dev.shardlog.query;

import dev.shardlog.documents.values.Json;
import dev.shardlog.query.messages.JsonReply;
import dev.shardlog.query.messages.PinMessages;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import tools.jackson.databind.node.ArrayNode;
import tools.jackson.databind.node.ObjectNode;

/** Opens, searches, lists and closes points in time. It lives on a loop, and its calls may throw. */
public final class PointsInTime {
    private final PinClient pins;
    private final Searching searching;

    PointsInTime(PinClient pins, Searching searching) {
        this.pins = pins;
        this.searching = searching;
    }

    public CompletableFuture<JsonReply> open(String indexes, SearchParameters parameters) {
        long keepMillis = PinClient.keepMillis("keep_alive", parameters.values().getOrDefault("keep_alive", ""));
        return pins.open(PinId.POINT, indexes, parameters, keepMillis, new byte[0])
                .thenApply(pin -> {
                    ObjectNode json = Json.object().put("pit_id", pin.id().text());
                    int shards = pin.memo().holders().stream()
                            .flatMap(holder -> holder.targets().stream())
                            .mapToInt(target -> target.floors().length)
                            .sum();
                    json.putObject("_shards")
                            .put("total", shards)
                            .put("successful", shards)
                            .put("skipped", 0)
                            .put("failed", 0);
                    return JsonReply.of(
                            200, json.put("creation_time", pin.memo().createdMillis()));
                });
    }

    /** A {@code _search} that names no index: of the point in time that its body names, or else of all indexes. */
    public CompletableFuture<JsonReply> search(SearchParameters parameters, byte[] body) {
        return searching
                .read(parameters.token(), body, json -> json.path("pit"))
                .thenCompose(pit -> {
                    if (pit.isMissingNode()) {
                        return searching.search("_all", parameters, body);
                    }
                    Json.allow("pit", pit, "id", "keep_alive");
                    String id = Json.scalar("id", pit.path("id"));
                    long keepMillis = PinClient.keepMillis(
                            "keep_alive",
                            pit.has("keep_alive") ? Json.scalar("keep_alive", pit.get("keep_alive")) : null);
                    return pins.recall(parameters.token(), PinId.parse(PinId.POINT, id), keepMillis)
                            .thenCompose(pin -> searching.searchPinned(
                                    pin,
                                    parameters,
                                    body,
                                    request -> new SearchRequest(
                                            request.search(),
                                            request.names(),
                                            request.suggestions(),
                                            request.rescoring(),
                                            (reply, best) -> reply.put("pit_id", id))));
                });
    }

    public CompletableFuture<JsonReply> list(String token) {
        return pins.find(new PinMessages.Find(token, List.of(PinId.POINT), false))
                .thenApply(found -> {
                    ObjectNode json = Json.object();
                    ArrayNode list = json.putArray("pits");
                    found.forEach(pin -> list.addObject()
                            .put("pit_id", idOf(pin))
                            .put("creation_time", pin.createdMillis())
                            .put("keep_alive", pin.keepMillis()));
                    return JsonReply.of(200, json);
                });
    }

    /** As in OpenSearch, closing one that has ended is a success. */
    public CompletableFuture<JsonReply> close(String token, List<String> ids) {
        return pins.close(token, PinId.POINT, ids).thenApply(closed -> {
            ObjectNode json = Json.object();
            ArrayNode list = json.putArray("pits");
            (ids.contains("_all") ? closed.stream().map(PointsInTime::idOf) : ids.stream())
                    .forEach(id -> list.addObject().put("successful", true).put("pit_id", id));
            return JsonReply.of(200, json);
        });
    }

    private static String idOf(PinMessages.Listed pin) {
        return new PinId(pin.key(), pin.home()).text();
    }
}
