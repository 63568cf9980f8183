package dev.shardlog.gateway.http;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.client.api.ApiError;
import dev.shardlog.host.HttpServer;
import dev.shardlog.host.HttpServer.Reply;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Offload;
import dev.shardlog.runtime.Principal;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** Finds a request's endpoint. A parameter or a body that the endpoint does not take is refused, never ignored. */
public final class RouteTable {
    private static final String PRETTY = "pretty";
    private static final String FILTER_PATH = "filter_path";

    /** For a write that must be answered within 2 s. */
    private static final Duration BRIEF_WAIT = Duration.ofSeconds(1);

    /** Half of the time that other writes are held. */
    private static final Duration USUAL_WAIT = Duration.ofSeconds(4);

    /** Answers a request. It refuses by throwing a {@link Failure}, or by failing with one. */
    public interface Endpoint {
        CompletableFuture<Reply> answer(ApiCall call);
    }

    /**
     * What to do with a request.
     *
     * @param route the method and the path's pattern, which are few enough to label metrics
     * @param onlyReads whether it changes nothing, so that it may be refused even when its answer is ready
     * @param offload the request's share of the workers
     */
    public record Match(
            String route,
            Permission permission,
            boolean onlyReads,
            boolean pretty,
            Offload offload,
            Supplier<CompletableFuture<Reply>> answer) {}

    private record Route(
            Permission permission,
            List<String> methods,
            String path,
            List<String> parts,
            List<String> parameters,
            boolean takesBody,
            Endpoint endpoint) {
        /** A scroll's page moves its cursor. */
        boolean onlyReads() {
            return permission.onlyReads() && !path.startsWith("/_search/scroll");
        }

        /** Takes a path with as many parts as its own. */
        boolean fits(List<String> requested) {
            boolean fits = true;
            // Most routes begin alike.
            for (int i = parts.size() - 1; fits && i >= 0; i--) {
                fits = fits(parts.get(i), requested.get(i));
            }
            return fits;
        }

        /** Names that start with an underscore belong to the API, so they are never taken for an index. */
        private static boolean fits(String part, String requested) {
            return part.startsWith("{")
                    ? !requested.isEmpty()
                            && !(part.equals("{index}") && requested.startsWith("_") && !requested.equals("_all"))
                    : part.equals(requested);
        }
    }

    private final List<Route> routes = new ArrayList<>();

    /** By the number of parts in their paths. */
    private final Map<Integer, List<Route>> byDepth = new HashMap<>();

    private final Gzip gzip;

    public RouteTable(Gzip gzip) {
        this.gzip = gzip;
    }

    /** Adds a route such as {@code GET,POST /{index}/_refresh}, with the query parameters that it takes. One such as {@code local=false} is taken only with that value. */
    public void add(Permission permission, String route, Endpoint endpoint, String... parameters) {
        add(permission, route, endpoint, List.of(parameters), false);
    }

    public void addWithBody(Permission permission, String route, Endpoint endpoint, String... parameters) {
        add(permission, route, endpoint, List.of(parameters), true);
    }

    private void add(
            Permission permission, String route, Endpoint endpoint, List<String> parameters, boolean takesBody) {
        String[] words = route.split(" ", 2);
        List<String> methods = List.of(words[0].split(",", -1));
        Route added = new Route(
                permission, methods, words[1], RequestTarget.parse(words[1]).path(), parameters, takesBody, endpoint);
        routes.add(added);
        byDepth.computeIfAbsent(added.parts().size(), depth -> new ArrayList<>())
                .add(added);
    }

    /** Each method and path, such as {@code PUT /{index}}. */
    public List<String> all() {
        return routes.stream()
                .flatMap(route -> route.methods().stream().map(method -> method + " " + route.path()))
                .toList();
    }

    public Match match(HttpServer.Call request, Principal caller, Arrival arrival, Offload workers) {
        Offload own = workers.of(caller.name());
        RequestTarget target;
        try {
            target = RequestTarget.parse(request.uri());
        } catch (Failure malformed) {
            return refuse(own, Replies.error(malformed), false);
        }
        boolean pretty = !target.query().getOrDefault(PRETTY, "false").equals("false");
        String method = request.method().equals("HEAD") ? "GET" : request.method();
        Set<String> allowed = new TreeSet<>();
        for (Route route : byDepth.getOrDefault(target.path().size(), List.of())) {
            if (route.fits(target.path())) {
                if (route.methods().contains(method)) {
                    // A token's changes have a share of their own, so that they do not wait for its reads.
                    Offload offload = route.onlyReads()
                            ? own.refusable()
                            : route.permission().onlyReads() ? own : workers.of(caller.name() + "/changes");
                    return new Match(
                            method + " " + route.path(),
                            route.permission(),
                            route.onlyReads(),
                            pretty,
                            offload,
                            () -> call(route, target, request, caller, arrival, offload));
                }
                allowed.addAll(route.methods());
            }
        }
        String unsupported = request.method() + " /" + String.join("/", target.path()) + " is not supported";
        if (allowed.isEmpty()) {
            return refuse(own, Replies.error(Failure.invalid(unsupported)), pretty);
        }
        String methods = String.join(", ", allowed);
        ApiError error = ApiError.of(405, "method_not_allowed_exception", unsupported + "; that path takes " + methods);
        return refuse(own, Replies.withHeader(Replies.error(error), "Allow", methods), pretty);
    }

    private static Match refuse(Offload offload, Reply reply, boolean pretty) {
        return new Match("unsupported", Permission.ANY_TOKEN, true, pretty, offload, () -> completedFuture(reply));
    }

    private CompletableFuture<Reply> call(
            Route route,
            RequestTarget target,
            HttpServer.Call request,
            Principal caller,
            Arrival arrival,
            Offload offload) {
        route.permission().check(caller);
        IndexLimits.check(caller, route.permission(), route.path(), target);
        for (String parameter : target.query().keySet()) {
            if (!parameter.equals(PRETTY)
                    && !parameter.equals(FILTER_PATH)
                    && !route.parameters().contains(parameter)
                    && !route.parameters()
                            .contains(parameter + "=" + target.query().get(parameter))) {
                throw Failure.invalid("the parameter '" + parameter + "' is not supported on " + route.path()
                        + (route.parameters().isEmpty()
                                ? ""
                                : ", which takes " + String.join(", ", route.parameters())));
            }
        }
        Map<String, String> variables = new TreeMap<>();
        for (int i = 0; i < route.parts().size(); i++) {
            variables.put(route.parts().get(i), target.path().get(i));
        }

        FilterPath filter = target.query().containsKey(FILTER_PATH)
                ? FilterPath.parse(target.query().get(FILTER_PATH))
                : null;
        Offload inflating = route.onlyReads()
                ? offload
                : offload.until(arrival.estimateNs()
                        + waitToInflate(route, target, request).toNanos());
        return gzip.inflated(request, inflating, route.takesBody() ? Integer.MAX_VALUE : JsonBody.MAX_BYTES, body -> {
                    if (!route.takesBody() && body.length > 0) {
                        JsonBody.parse(body);
                    }
                    return route.endpoint()
                            .answer(new ApiCall(
                                    caller,
                                    variables,
                                    target.query(),
                                    request.headers(),
                                    body,
                                    request.connection(),
                                    arrival,
                                    offload,
                                    null));
                })
                .thenCompose(
                        reply -> filter == null ? completedFuture(reply) : filtered(reply, filter, route, offload));
    }

    private static Duration waitToInflate(Route route, RequestTarget target, HttpServer.Call request) {
        boolean keyed =
                request.headers().contains("Idempotency-Key") && !target.query().containsKey("timeout");
        return keyed || route.path().endsWith("/_append") ? BRIEF_WAIT : USUAL_WAIT;
    }

    /** A refusal would tell the sender of a change that nothing was changed. */
    private static CompletableFuture<Reply> filtered(Reply reply, FilterPath filter, Route route, Offload offload) {
        long work = filter.workFor(reply.body().length);
        return route.onlyReads()
                ? offload.run(work, () -> Replies.filtered(reply, filter))
                : Replies.reshaped(offload, work, reply, whole -> Replies.filtered(whole, filter));
    }
}
