package dev.shardlog.broker;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Placement;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.Registry.Liveness;
import dev.shardlog.loglet.Registry.Server;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;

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
        this.peers = new BrokerPeers(loop, network, registry);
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
    public Loglet loglet(SegmentId segment, Placement placement) {
        return new BrokerLoglet(peers, outbox, repairs, segment, placement);
    }

    private boolean isUsable(Server server) {
        return server.liveness() == Liveness.UP && !suspects.contains(server.holder());
    }
}
