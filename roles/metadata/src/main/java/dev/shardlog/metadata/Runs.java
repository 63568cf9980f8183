package dev.shardlog.metadata;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.WireName;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Which process holds each member's seat. When an address moves to another machine, the old process may still run and call. A
 * member that has answered the new one's {@link Gate} must give the old one no more help, or their seat would count twice.
 */
final class Runs {
    /** Asks which run listens at an address. */
    @WireName("metadata.ask-run")
    record AskRun() implements Request<Long> {}

    private final Loop loop;
    private final Network network;
    private final long own;
    private final Map<Address, Long> latest = new HashMap<>();
    private final Set<Address> asking = new HashSet<>();

    Runs(Loop loop, Network network) {
        this.loop = loop;
        this.network = network;
        this.own = loop.nowNs();
        network.serve(AskRun.class, request -> CompletableFuture.completedFuture(own));
    }

    /** Tells this process from the others that have had its address. */
    long own() {
        return own;
    }

    /** A gate has asked, or a member has answered one. */
    void met(Address member, long run) {
        latest.put(member, run);
    }

    /** Refuses any other run than the one last met. That meeting may have been a late message, so it also asks who is there. */
    void require(Address member, long run) {
        long known = latest.getOrDefault(member, run);
        if (known == run) {
            return;
        }
        if (asking.add(member)) {
            loop.after(
                    network.call(member, new AskRun(), loop.timings().election())
                            .thenAccept(answered -> latest.replace(member, known, answered)),
                    () -> asking.remove(member));
        }
        throw Failure.retryable("another process has taken the place of " + member);
    }
}
