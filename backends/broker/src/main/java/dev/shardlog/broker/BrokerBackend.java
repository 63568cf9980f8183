package dev.shardlog.broker;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Placement.Holder;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.loglet.Survey;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/** A node's handle on a cluster of at least three {@link Broker}s. */
public final class BrokerBackend implements Backend {
    /** What is kept for resending to a broker that lags the other two. */
    private static final long MAX_BACKLOG_BYTES = 64 << 20;

    private record Choice(double rank, Optional<Placement> placement) {}

    private final BrokerPeers peers;
    private final SuspectBrokers suspects;
    private final Outbox outbox;
    private final TailRepairs repairs;
    private final Map<Integer, Choice> placements = new HashMap<>();
    private List<Server> placedAmong = List.of();

    public BrokerBackend(Loop loop, Network network, Registry registry) {
        this(loop, network, registry, "");
    }

    /** @param readZone that of a node which reads the whole log, since bytes between zones cost money; empty for any other */
    public BrokerBackend(Loop loop, Network network, Registry registry, String readZone) {
        this.peers = new BrokerPeers(loop, network, registry, readZone);
        this.suspects = new SuspectBrokers(peers, placements::clear);
        this.outbox = new Outbox(peers, suspects, MAX_BACKLOG_BYTES);
        this.repairs = new TailRepairs(peers);
    }

    @Override
    public Optional<Placement> place(int shard) {
        List<Server> servers = peers.registry().servers();
        if (!servers.equals(placedAmong)) {
            placements.clear();
        }
        placedAmong = servers;
        double rank = peers.registry().rank(shard);
        Choice choice = placements.get(shard);
        if (choice == null || choice.rank() != rank) {
            choice = new Choice(rank, Placements.choose(shard, rank, servers, this::isUsable));
            placements.put(shard, choice);
        }
        return choice.placement();
    }

    @Override
    public Optional<Placement> placeAvoiding(int shard, Set<String> avoided) {
        List<Server> servers = peers.registry().servers();
        return place(shard)
                .map(usual -> Placements.choose(
                                shard,
                                peers.registry().rank(shard),
                                servers,
                                server -> isUsable(server) && !avoided.contains(server.name()))
                        .filter(other -> Placements.isAsSafe(other, usual, servers))
                        .orElse(usual));
    }

    @Override
    public Loglet loglet(SegmentId segment, Placement placement) {
        return new BrokerLoglet(peers, outbox, repairs, segment, placement);
    }

    @Override
    public CompletableFuture<Survey> survey(int shard, int belowEpoch) {
        return new BrokerSurvey(peers, repairs, shard, belowEpoch).run();
    }

    @Override
    public Optional<Placement> placeIfFull(int shard) {
        List<Server> servers = peers.registry().servers();
        return servers.stream().noneMatch(this::isFull)
                ? Optional.empty()
                : Placements.choose(
                        shard, peers.registry().rank(shard), servers, server -> isUsable(server) || isFull(server));
    }

    @Override
    public CompletableFuture<Done> storeInReserve(SegmentId segment, Placement placement, List<Block> blocks) {
        byte[] joined = Block.join(blocks);
        CompletableFuture<Done> durable = new CompletableFuture<>();
        List<Holder> synced = new ArrayList<>();
        List<CompletableFuture<Void>> calls = placement.holders().stream()
                .filter(holder -> holder.incarnation() != Placements.ABSENT)
                .map(holder -> peers.call(
                                holder.name(),
                                new StoreInReserve(new AppendBlocks(holder.incarnation(), joined, List.of(segment))),
                                peers.loop().timings().brokerPatience())
                        .thenAccept(answer -> {
                            if (answer.sealed().isEmpty() && synced.add(holder) && synced.size() == Placements.QUORUM) {
                                durable.complete(Done.DONE);
                            }
                        }))
                .toList();
        peers.loop()
                .after(
                        Futures.all(calls),
                        () -> durable.completeExceptionally(
                                Failure.unknown("too few brokers have stored segment " + segment)));
        return durable;
    }

    private boolean isFull(Server server) {
        return server.liveness() == Liveness.UP && suspects.isFull(server.holder());
    }

    private boolean isUsable(Server server) {
        return server.liveness() == Liveness.UP && !suspects.contains(server.holder());
    }
}
