package dev.shardlog.gateway.documents;

import static dev.shardlog.gateway.http.Permission.READ;

import dev.shardlog.documents.values.Json;
import dev.shardlog.gateway.http.ApiCall;
import dev.shardlog.gateway.http.ReadAdmission;
import dev.shardlog.gateway.http.Replies;
import dev.shardlog.gateway.http.RouteTable;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.query.PointsInTime;
import dev.shardlog.query.Scrolling;
import dev.shardlog.query.SearchClient;
import dev.shardlog.query.SearchParameters;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Stream;
import tools.jackson.databind.JsonNode;

/** The later pages of scrolls, and the opening and closing of scrolls and points in time. */
final class ScrollEndpoints {
    /** A body holds only ids. */
    private static final int MOST_BODY_BYTES = 128 << 10;

    /** A proxy may send a request, and its client's resend, on one connection. */
    private static final List<String> PROXY_HEADERS = List.of("Forwarded", "X-Forwarded-For", "X-Real-IP", "Via");

    private final Scrolling scrolls;
    private final PointsInTime points;

    ScrollEndpoints(SearchClient client) {
        this.scrolls = client.scrolling();
        this.points = client.pointsInTime();
    }

    void addTo(RouteTable routes, ReadAdmission admission) {
        for (String path : List.of("/_search/scroll", "/_search/scroll/{id}")) {
            routes.addWithBody(
                    READ,
                    "GET,POST " + path,
                    admission.guarding(this::next),
                    "scroll",
                    "scroll_id",
                    "rest_total_hits_as_int");
            routes.addWithBody(
                    READ,
                    "DELETE " + path,
                    call -> Replies.of(
                            scrolls.close(call.caller().name(), ids(call, "scroll_id", bodyOf(call, "scroll_id")))),
                    "scroll_id");
        }
        routes.add(
                READ,
                "POST /{index}/_search/point_in_time",
                admission.guarding(call -> Replies.of(points.open(call.indexes(), parametersOf(call)))),
                Stream.concat(
                                SearchParameters.FOR_INDEXES.stream(),
                                Stream.of("keep_alive", "allow_partial_pit_creation"))
                        .toArray(String[]::new));
        routes.addWithBody(
                READ,
                "DELETE /_search/point_in_time",
                call -> Replies.of(points.close(call.caller().name(), ids(call, "pit_id", bodyOf(call, "pit_id")))));
        routes.add(
                READ,
                "DELETE /_search/point_in_time/_all",
                call -> Replies.of(points.close(call.caller().name(), List.of("_all"))));
        routes.add(
                READ,
                "GET /_search/point_in_time/_all",
                call -> Replies.of(points.list(call.caller().name())));
    }

    private CompletableFuture<Reply> next(ApiCall call) {
        JsonNode body = bodyOf(call, "scroll_id", "scroll");
        List<String> ids = ids(call, "scroll_id", body);
        if (ids.size() != 1) {
            throw Failure.invalid("a scroll needs one [scroll_id]");
        }
        return Replies.of(scrolls.next(
                ids.getFirst(),
                body.has("scroll")
                        ? Json.scalar("scroll", body.get("scroll"))
                        : call.query().get("scroll"),
                parametersOf(call),
                call.caller(),
                PROXY_HEADERS.stream().anyMatch(call.headers()::contains) ? 0 : call.connection()));
    }

    private static SearchParameters parametersOf(ApiCall call) {
        return new SearchParameters(call.query(), call.caller());
    }

    private static JsonNode bodyOf(ApiCall call, String... members) {
        if (call.body().length > MOST_BODY_BYTES) {
            throw new Failure(Failure.Kind.TOO_LARGE, "this request's body may have " + MOST_BODY_BYTES + " bytes");
        }
        JsonNode body = Json.read(call.body());
        Json.allow("request", body, members);
        return body;
    }

    /** The body wins over the URL. */
    private static List<String> ids(ApiCall call, String name, JsonNode body) {
        String listed = call.query().getOrDefault(name, call.optional("id"));
        return body.has(name) || listed == null ? Json.scalars(name, body.path(name)) : List.of(listed.split(",", -1));
    }
}
