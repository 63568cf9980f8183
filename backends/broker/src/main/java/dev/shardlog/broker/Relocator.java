package dev.shardlog.broker;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.Registry.Linked;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;

/**
 * Moves ended segments off brokers that are retiring, which means lost or leaving. It takes two commits:
 *
 * <ol>
 *   <li>Spare brokers join the holders, until three are staying. They refill themselves, from the retiring ones too.
 *   <li>Once each that stays has said that it holds the whole segment, the retiring ones are dropped.
 * </ol>
 *
 * So a segment names every broker that may have its last copy. Each shard's segments are moved by one broker that is up,
 * holder or not. Each commit names the placement that it replaces, so two brokers that disagree on which do no harm.
 */
final class Relocator {
    private static final int AT_ONCE = 256;

    private final BrokerPeers peers;
    private final Registry registry;
    private final String self;

    /** In the order of their turns. */
    private final Map<SegmentId, Linked> stranded = new LinkedHashMap<>();

    private final Set<SegmentId> moving = new HashSet<>();
    private Supplier<List<Linked>> changes = List::of;
    private List<Server> servers = List.of();
    private boolean lacksSpare;

    Relocator(BrokerPeers peers, String self) {
        this.peers = peers;
        this.registry = peers.registry();
        this.self = self;
    }

    /** Takes the next step for some segments. */
    void tend() {
        absorbChanges();
        lacksSpare = false;
        for (Linked segment : stranded.values().stream()
                .filter(segment -> !moving.contains(segment.id()))
                .limit(AT_ONCE - moving.size())
                .toList()) {
            stranded.remove(segment.id());
            stranded.put(segment.id(), segment);
            moving.add(segment.id());
            peers.loop().after(step(segment), () -> moving.remove(segment.id()));
        }
    }

    /** What it waits for, in words for an operator. */
    Optional<String> waitingFor() {
        if (stranded.isEmpty()) {
            return Optional.empty();
        }
        return Optional.of((lacksSpare ? "a spare broker for " : "new holders to copy ") + stranded.size()
                + " segments of lost or leaving brokers");
    }

    private void absorbChanges() {
        if (!registry.servers().equals(servers)) {
            servers = registry.servers();
            changes = servers.stream().anyMatch(Server::isRetiring) ? registry.follow() : List::of;
            stranded.clear();
        }
        for (Linked segment : changes.get()) {
            if (segment.fate() instanceof Fate.Ended
                    && peers.hasRetiring(segment.placement())
                    && leads(segment.id().shard())) {
                stranded.put(segment.id(), segment);
            } else {
                stranded.remove(segment.id());
            }
        }
    }

    private boolean leads(int shard) {
        return servers.stream()
                .filter(server -> server.liveness() == Liveness.UP)
                .min(Placements.byHash(shard))
                .filter(server -> server.name().equals(self))
                .isPresent();
    }

    private CompletableFuture<Done> step(Linked segment) {
        Placement from = segment.placement();
        List<Holder> staying = peers.staying(from.holders());
        if (staying.size() >= Placements.COPIES) {
            return Futures.all(staying.stream()
                            .map(holder -> isWhole(holder, segment))
                            .toList())
                    .thenCompose(whole -> whole.contains(false)
                            ? Done.now()
                            : registry.relocate(segment.id(), from, new Placement(staying)));
        }
        List<Holder> spares = Placements.spares(segment.id().shard(), staying, servers);
        if (spares.isEmpty()) {
            lacksSpare = true;
            return Done.now();
        }
        return registry.relocate(
                segment.id(),
                from,
                new Placement(
                        Stream.concat(from.holders().stream(), spares.stream()).toList()));
    }

    private CompletableFuture<Boolean> isWhole(Holder holder, Linked segment) {
        return peers.holding(holder.name(), segment.id())
                .thenApply(holding -> segment.fate() instanceof Fate.Ended(long length)
                        && holding.held().reachFrom(0) >= length);
    }
}
