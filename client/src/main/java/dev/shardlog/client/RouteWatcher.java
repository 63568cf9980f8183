package dev.shardlog.client;

import dev.shardlog.protocol.Routes;
import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps a router's routes fresh by asking the writers in turn: often while it is in trouble, and seldom otherwise. If none
 * answers, they may all have been replaced, so it goes back to where it got its first routes.
 */
public final class RouteWatcher {
    private static final Duration TICK = Duration.ofMillis(20);
    private static final Duration WHEN_CALM = Duration.ofSeconds(2);

    private final Loop loop;
    private final Network network;
    private final Router router;
    private final Supplier<CompletableFuture<Routes>> bootstrap;
    private long askedNs;
    private long heardNs;
    private boolean bootstrapping;
    private int turn;

    private RouteWatcher(Loop loop, Network network, Router router, Supplier<CompletableFuture<Routes>> bootstrap) {
        this.loop = loop;
        this.network = network;
        this.router = router;
        this.bootstrap = bootstrap;
        this.askedNs = loop.nowNs();
        this.heardNs = askedNs;
    }

    /**
     * Also opens a connection to every writer, so that the first write does not wait for one.
     *
     * @param bootstrap fetches the routes without the writers' help, and completes on the loop
     */
    public static void start(Loop loop, Network network, Router router, Supplier<CompletableFuture<Routes>> bootstrap) {
        RouteWatcher watcher = new RouteWatcher(loop, network, router, bootstrap);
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
        if (!bootstrapping && loop.hasElapsed(heardNs, WHEN_CALM.plus(timeout()))) {
            bootstrapping = true;
            loop.after(bootstrap.get().thenAccept(router::update), () -> {
                bootstrapping = false;
                heardNs = loop.nowNs();
            });
        }
    }

    private void ask(Address writer) {
        loop.when(network.call(writer, new Routes.Lookup(), timeout()), this::hear, unreachable -> {});
    }

    private Duration timeout() {
        return loop.timings().writerLookup().multipliedBy(2);
    }

    private void hear(Routes routes) {
        heardNs = loop.nowNs();
        router.update(routes);
    }
}
