package dev.shardlog.broker;

import dev.shardlog.broker.store.OffsetSet;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Linked;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.runtime.Futures;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Which offsets of an ended segment the other brokers hold.
 *
 * @param complete whether all that were asked have answered
 */
record Census(Map<Holder, OffsetSet> held, boolean complete) {
    /** Asks the holders. If one is retiring it asks everyone, since a takeover may have put a copy on a spare. */
    static CompletableFuture<Census> take(BrokerPeers peers, String self, Linked segment) {
        boolean everyone = peers.hasRetiring(segment.placement());
        List<Server> asked = peers.registry().servers().stream()
                .filter(server -> !server.name().equals(self) && server.liveness() != Liveness.LOST)
                .filter(server -> segment.placement().names(server.name())
                        || (everyone && (server.liveness() == Liveness.UP || server.leaving())))
                .toList();
        Map<Holder, OffsetSet> held = new LinkedHashMap<>();
        return Futures.all(asked.stream()
                        .map(server -> peers.holding(server.name(), segment.id())
                                .thenAccept(holding -> {
                                    if (!holding.dead()) {
                                        held.put(server.holder(), holding.held());
                                    }
                                }))
                        .toList())
                .handle((all, silence) -> new Census(held, held.size() == asked.size()));
    }

    OffsetSet anywhere() {
        return held.values().stream().reduce(OffsetSet.NONE, OffsetSet::plus);
    }

    List<Holder> holdersOf(long offset) {
        return held.entrySet().stream()
                .filter(answer -> answer.getValue().contains(offset))
                .map(Map.Entry::getKey)
                .toList();
    }
}
