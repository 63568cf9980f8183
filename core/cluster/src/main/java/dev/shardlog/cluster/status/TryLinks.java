package dev.shardlog.cluster.status;

import dev.shardlog.runtime.Address;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Since;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/** Has a node call its peers, since nodes that each answer need not reach each other. */
@Since(6)
@WireName("node.try-links")
public record TryLinks(List<Address> peers, long timeoutMillis) implements Request<TryLinks.Missed> {
    /** The peers that have not answered in time. */
    public record Missed(List<Address> peers) {}

    public CompletableFuture<Missed> runOn(Network network) {
        return Futures.all(peers.stream()
                        .map(peer -> LinkProbe.at(network, peer, Duration.ofMillis(timeoutMillis))
                                .handle((done, silence) -> Optional.of(peer).filter(called -> silence != null)))
                        .toList())
                .thenApply(tried ->
                        new Missed(tried.stream().flatMap(Optional::stream).toList()));
    }
}
