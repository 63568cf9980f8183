package dev.shardlog.indexer.log;

import static java.util.Comparator.comparing;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Partition;
import dev.shardlog.reader.RelayedReader;
import dev.shardlog.reader.RelayedReader.Route;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/**
 * Deals a partition's writers among its copies in one zone. Each copy reads its share of them, and relays that to the
 * others. A relay adds a hop, so it is used only where it saves bytes between zones, or at least half of the polls.
 */
final class Relays implements RelayedReader.Routes {
    private static final Duration PERIOD = Duration.ofMillis(200);
    private static final Route DIRECT = new Route.Direct();

    private final Loop loop;
    private final Metadata metadata;
    private final String name;
    private Map<Integer, Route> routes = Map.of();
    private long dealtNs;

    Relays(Loop loop, Metadata metadata, String name) {
        this.loop = loop;
        this.metadata = metadata;
        this.name = name;
        this.dealtNs = loop.nowNs() - PERIOD.toNanos();
    }

    @Override
    public Route of(int shard) {
        if (loop.hasElapsed(dealtNs, PERIOD)) {
            dealtNs = loop.nowNs();
            routes = deal(metadata.state(), name);
        }
        return routes.getOrDefault(shard, DIRECT);
    }

    /** Leaves out the shards that are read directly. */
    static Map<Integer, Route> deal(ClusterState state, String name) {
        Map<Integer, Route> routes = new HashMap<>();
        Member self = state.members().get(name);
        if (self == null) {
            return routes;
        }
        for (Partition partition : state.layout().partitions()) {
            if (partition.replicas().contains(name)) {
                deal(state, self, partition, routes);
            }
        }
        return routes;
    }

    private static void deal(ClusterState state, Member self, Partition partition, Map<Integer, Route> routes) {
        List<Member> copies = partition.replicas().stream()
                .sorted()
                .map(state.members()::get)
                .filter(Objects::nonNull)
                .filter(copy -> copy.up() && copy.zone().equals(self.zone()))
                .toList();
        if (copies.size() < 2) {
            return;
        }
        Map<Member, List<Integer>> byWriter = new TreeMap<>(comparing(Member::name));
        for (int shard : partition.shards()) {
            Member owner = state.ownerOf(shard);
            if (owner != null) {
                byWriter.computeIfAbsent(owner, first -> new ArrayList<>()).add(shard);
            }
        }
        boolean savesPolls = byWriter.size() >= 4 * copies.size();
        int turn = 0;
        for (Map.Entry<Member, List<Integer>> writer : byWriter.entrySet()) {
            if (savesPolls || !writer.getKey().zone().equals(self.zone())) {
                Member relay = copies.get(turn++ % copies.size());
                Route route = relay.name().equals(self.name()) ? new Route.Shared() : new Route.Via(relay.address());
                writer.getValue().forEach(shard -> routes.put(shard, route));
            }
        }
    }
}
