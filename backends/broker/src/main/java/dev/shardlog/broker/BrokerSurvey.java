package dev.shardlog.broker;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.broker.SealSegment.Holding;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry.Linked;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * One {@linkplain dev.shardlog.loglet.Backend#survey survey} of the brokers. All have restarted, and any one may have an old disk,
 * so it hears every broker that is not declared lost. A segment is placed where its blocks turn out to be, since it may have been
 * moved after it was written.
 */
final class BrokerSurvey {
    private final BrokerPeers peers;
    private final TailRepairs repairs;
    private final int shard;
    private final int belowEpoch;
    private final List<Server> servers;
    private final Map<SegmentId, Linked> linked = new HashMap<>();
    private final Map<SegmentId, Map<String, Holding>> holdings = new TreeMap<>();
    private final Set<String> emptied = new TreeSet<>();

    BrokerSurvey(BrokerPeers peers, TailRepairs repairs, int shard, int belowEpoch) {
        this.peers = peers;
        this.repairs = repairs;
        this.shard = shard;
        this.belowEpoch = belowEpoch;
        this.servers = peers.registry().servers();
        for (Linked segment : peers.registry().segments(shard)) {
            linked.put(segment.id(), segment);
            holdings.put(segment.id(), new TreeMap<>());
        }
    }

    CompletableFuture<Survey> run() {
        return Futures.all(servers.stream()
                        .filter(server -> server.liveness() != Liveness.LOST)
                        .map(server -> ask(server.name(), null))
                        .toList())
                .thenCompose(heard -> Futures.all(holdings.entrySet().stream()
                        .map(segment -> describe(segment.getKey(), segment.getValue()))
                        .toList()))
                .thenApply(items -> new Survey(items, List.copyOf(emptied)));
    }

    private CompletableFuture<Done> ask(String broker, @Nullable SegmentId after) {
        return peers.call(broker, new SealShard(broker, shard, belowEpoch, after), Loglet.SEAL_TIMEOUT)
                .exceptionally(error -> {
                    throw Failure.unknown(broker + " to say what it holds, or to be declared lost ("
                            + Failure.of(error).getMessage() + ")");
                })
                .thenCompose(page -> {
                    if (page.emptied()) {
                        emptied.add(broker);
                    }
                    page.segments()
                            .forEach(held -> holdings.computeIfAbsent(held.id(), id -> new TreeMap<>())
                                    .put(broker, held.holding()));
                    return page.segments().size() < SealShard.PAGE
                            ? Done.now()
                            : ask(broker, page.segments().getLast().id());
                });
    }

    private CompletableFuture<Survey.Item> describe(SegmentId id, Map<String, Holding> held) {
        Linked known = linked.get(id);
        Placement placement = place(held, known);
        Map<Holder, Holding> answers = new LinkedHashMap<>();
        for (Holder holder : placement.holders()) {
            Holding answer = held.get(holder.name());
            if (answer != null) {
                answers.put(holder, answer);
            }
        }
        Evidence evidence = new Evidence(placement.holders(), answers, lostOf(placement), List.of());
        long tail = evidence.tail();
        // Of an unknown segment with no sound block, nothing shows that it was more than a probe.
        boolean isDamaged = (tail > 0 || known != null)
                && held.values().stream().anyMatch(holding -> holding.damaged().contains(tail));
        String doubt = "no broker has a sound copy of " + peers.registry().describe(id, tail, tail + 1);
        if (known != null && known.fate() instanceof Fate.Ended) {
            boolean isLost = lostOf(known.placement()).size() >= Placements.QUORUM;
            return completedFuture(new Survey.Item(id, placement, tail, isDamaged || isLost ? doubt : null));
        }
        return repairs.repairedTail(id, evidence)
                .thenApply(repaired -> new Survey.Item(id, placement, repaired, isDamaged ? doubt : null));
    }

    private List<Holder> lostOf(Placement placement) {
        return placement.holders().stream()
                .filter(holder -> peers.is(holder.name(), Liveness.LOST))
                .toList();
    }

    /** The brokers that hold most of it. Each refills what it lacks once the segment is linked. */
    private Placement place(Map<String, Holding> held, @Nullable Linked known) {
        List<Holder> holders = servers.stream()
                .filter(server -> offsetsIn(held.get(server.name())) > 0
                        || (known != null && known.placement().names(server.name())))
                .sorted(Comparator.comparingLong((Server server) -> -offsetsIn(held.get(server.name())))
                        .thenComparing(
                                server -> known == null || !known.placement().names(server.name())))
                .limit(Placements.COPIES)
                .map(Placements::absent)
                .toList();
        return known != null && holders.stream().map(Holder::name).allMatch(known.placement()::names)
                ? known.placement()
                : Placements.completing(shard, holders, servers);
    }

    private static long offsetsIn(@Nullable Holding holding) {
        return holding == null
                ? 0
                : holding.held().spans().stream()
                        .mapToLong(span -> span.to() - span.from())
                        .sum();
    }
}
