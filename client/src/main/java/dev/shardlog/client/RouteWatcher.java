package dev.shardlog.client;

import dev.shardlog.protocol.Routes;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.List;

/** Keeps a router's routes fresh by asking the writers in turn: often while it is in trouble, and seldom otherwise. */
public final class RouteWatcher {
    private static final Duration TICK = Duration.ofMillis(20);
    private static final Duration WHEN_CALM = Duration.ofSeconds(2);
    private static final Duration TIMEOUT = Duration.ofSeconds(1);

    private final Loop loop;
    private final Network network;
    private final Router router;
    private long askedNs;
    private int turn;

    private RouteWatcher(Loop loop, Network network, Router router) {
        this.loop = loop;
        this.network = network;
        this.router = router;
        this.askedNs = loop.nowNs();
    }

    /** Also opens a connection to every writer, so that the first write does not wait for one. */
    public static void start(Loop loop, Network network, Router router) {
        RouteWatcher watcher = new RouteWatcher(loop, network, router);
        router.routes().writers().forEach(watcher::ask);
        loop.every(TICK, watcher::tick);
    }

    /** It does not wait for an answer before asking the next writer, since the silent one is the likely trouble. */
    private void tick() {
        List<Address> writers = router.routes().writers();
        if (!writers.isEmpty() && (router.isTroubled() || loop.hasElapsed(askedNs, WHEN_CALM))) {
            askedNs = loop.nowNs();
            turn = (turn + 1) % writers.size();
            ask(writers.get(turn));
        }
    }

    private void ask(Address writer) {
        loop.when(network.call(writer, new Routes.Lookup(), TIMEOUT), router::update, unreachable -> {});
    }
}
