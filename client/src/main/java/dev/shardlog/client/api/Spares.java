package dev.shardlog.client.api;

import java.net.URI;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;

/** The nodes that a client has learnt of from the cluster. They may lie in other zones, so they come after its own. Any thread may call. */
final class Spares {
    /** Those that do not answer become suspect, so later calls get others. */
    private static final int MOST_FOR_A_CALL = 4;

    private static final Duration TRIAL_TIMEOUT = Duration.ofSeconds(1);

    private final List<URI> given;
    private final Function<URI, Endpoint> connector;

    /** In an order of this client's own. */
    private volatile Map<URI, Endpoint> learnt = Map.of();

    /** Only these are used. A client behind a load balancer may reach none, and must not leave it for them. */
    private final Set<Endpoint> reached = ConcurrentHashMap.newKeySet();

    Spares(List<URI> given, Function<URI, Endpoint> connector) {
        this.given = given;
        this.connector = connector;
    }

    /** A URL of another scheme is left out, so a token that went by TLS never goes without. */
    synchronized void replace(List<String> urls) {
        List<URI> wanted = new ArrayList<>(urls.stream()
                .filter(url -> url.startsWith(given.getFirst().getScheme() + "://"))
                .map(URI::create)
                .filter(url -> url.getHost() != null)
                .filter(url ->
                        given.stream().noneMatch(own -> url.getAuthority().equals(own.getAuthority())))
                .toList());
        Collections.shuffle(wanted);
        Map<URI, Endpoint> next = new LinkedHashMap<>(learnt);
        next.keySet().retainAll(wanted);
        wanted.forEach(url -> next.computeIfAbsent(url, connector));
        learnt = next;
        reached.retainAll(next.values());
        next.values().stream().filter(spare -> !reached.contains(spare)).forEach(this::tryOut);
    }

    /** Only this cluster serves its routes for this token. Behind a tunnel, another server may have the address. */
    private void tryOut(Endpoint spare) {
        var trial = spare.request("GET", "/_log/routes", Map.of(), new byte[0]);
        var _ = spare.send(trial, TRIAL_TIMEOUT, true, true, () -> true)
                .thenApply(response -> response.status() == 200 && reached.add(spare));
    }

    /** Puts those that may answer after the client's own that may, and before those that are suspect. */
    List<Endpoint> after(List<Endpoint> own) {
        List<Endpoint> order = new ArrayList<>(own);
        int place = (int) own.stream().takeWhile(Endpoint::usable).count();
        order.addAll(
                place,
                learnt.values().stream()
                        .filter(spare -> reached.contains(spare) && spare.usable())
                        .limit(MOST_FOR_A_CALL)
                        .toList());
        return order;
    }

    /** The same nodes, with the spares among them at the front. */
    List<Endpoint> first(List<Endpoint> order) {
        return order.stream()
                .sorted(Comparator.comparing(node -> !reached.contains(node)))
                .toList();
    }
}
