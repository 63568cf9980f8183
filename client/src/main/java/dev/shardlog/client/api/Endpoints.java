package dev.shardlog.client.api;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;

/**
 * Orders a client's nodes for each call. Any thread may call.
 *
 * <p>Reads go to as few nodes as can take them. A busy gateway has its code compiled and in the cache, and its reads share
 * their messages, so each costs a fraction of what it does on an idle one. Each client has its own random favourites, so many
 * clients still use all nodes. See journal/gateway-cost.md.
 */
final class Endpoints {
    private static final int PAGES_PER_WRITER = 4;

    private final List<Endpoint> all;
    private final AtomicInteger turn = new AtomicInteger();
    private volatile List<Endpoint> favourites;

    Endpoints(List<Endpoint> all) {
        this.all = all;
        List<Endpoint> shuffled = new ArrayList<>(all);
        Collections.shuffle(shuffled);
        this.favourites = shuffled;
    }

    /** Begins with another node each time. */
    List<Endpoint> inTurn() {
        List<Endpoint> usable = new ArrayList<>();
        List<Endpoint> suspects = new ArrayList<>();
        all.forEach(endpoint -> (endpoint.usable() ? usable : suspects).add(endpoint));
        int first = turn.getAndIncrement();
        Collections.rotate(usable, -first);
        Collections.rotate(suspects, -first);
        usable.addAll(suspects);
        return usable;
    }

    /**
     * In turn, but a writer with room goes first: by favour, except that the one which gets and searches go to is the last. So a
     * consumer at the tail keeps to one gateway, and one far behind uses all.
     */
    List<Endpoint> forLog() {
        List<Endpoint> order = inTurn();
        List<Endpoint> writers = new ArrayList<>(favourites);
        writers.removeIf(node -> node.reads.isIndexer() || !node.usable());
        Collections.rotate(writers, -1);
        writers.stream()
                .filter(node -> node.pages.get() < PAGES_PER_WRITER)
                .findFirst()
                .ifPresent(first -> {
                    order.remove(first);
                    order.addFirst(first);
                });
        return order;
    }

    /** Those with room first, by favour, and then the least busy. */
    List<Endpoint> forRead() {
        record Ranked(Endpoint endpoint, int rank) {}
        long nowNs = System.nanoTime();
        return favourites.stream()
                .map(endpoint ->
                        new Ranked(endpoint, endpoint.usable() ? endpoint.reads.fullness(nowNs) : Integer.MAX_VALUE))
                .sorted(Comparator.comparingInt(Ranked::rank))
                .map(Ranked::endpoint)
                .toList();
    }

    /** A call has had to leave this node, so it becomes the last choice. */
    synchronized void demote(Endpoint endpoint) {
        List<Endpoint> order = new ArrayList<>(favourites);
        if (order.remove(endpoint)) {
            order.add(endpoint);
            favourites = order;
        }
    }
}
