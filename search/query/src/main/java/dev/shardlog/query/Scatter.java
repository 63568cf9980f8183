package dev.shardlog.query;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Partition;
import dev.shardlog.documents.mapping.Names;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.messages.Load;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.plan.Search;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.Refreshes;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Network;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.LongAccumulator;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Admits searches, and chooses one replica of every partition for each. */
final class Scatter {
    /** The partitions that have the same replicas, and so share a message. */
    record Group(List<String> replicas, List<IndexerMessages.Target> targets) {}

    /**
     * Whom a search is for.
     *
     * @param memory counts each answer as it arrives
     * @param pin null to search the newest views
     * @param lagMillis keeps the highest that any answer has told
     * @param timedOut whether any answer was cut short
     */
    record Caller(
            SearchParameters parameters,
            SearchMemory.Reservation memory,
            long requestBytes,
            PinClient.@Nullable Pin pin,
            LongAccumulator lagMillis,
            AtomicBoolean timedOut) {}

    private record Traffic(ReplicaSelector selector, SearchWindow window) {}

    private static final int MOST_TOKENS = 1024;
    private static final int MOST_HISTORIES = 1024;
    private static final int MOST_CACHED_GROUPS = 64;
    private static final int SEARCH_BYTES_PER_TABLE_BYTE = 8;

    private final Access access;
    private final Network network;
    private final KnownTables tables;

    /** By token, since each has queues of its own on the indexers, and searches of its own cost. */
    private final Map<String, Traffic> traffic = new HashMap<>();

    /** By the searched indexes that have floors of their own. */
    private final Map<List<String>, List<Group>> groups = new HashMap<>();

    /** By the first index of a search. */
    private final Map<String, DraftHistory> histories = new HashMap<>();

    private long groupsVersion;

    Scatter(Access access, Network network, SearchMemory memory) {
        this.tables = new KnownTables(access.loop, memory.mostForOne() / SEARCH_BYTES_PER_TABLE_BYTE);
        this.access = access;
        this.network = network;
    }

    /**
     * Runs a search, or throws {@code OVERLOADED} if the busiest partition has no time for more of its token's. If each
     * indexer refused for itself, nearly every search would lose one partition and waste the work of the others.
     */
    <T> CompletableFuture<T> admit(
            ClusterState state, String token, Function<ClusterState, CompletableFuture<T>> search) {
        Traffic own = trafficOf(token);
        if (!own.window().admit(backlog(own.selector()))) {
            throw Load.refusal();
        }
        return CompletableFuture.completedFuture(state)
                .thenCompose(search)
                .whenComplete((result, error) -> own.window().end(backlog(own.selector())));
    }

    private double backlog(ReplicaSelector selector) {
        double worst = 0;
        for (Partition partition : access.metadata.state().layout().partitions()) {
            worst = Math.max(worst, selector.standingBacklog(partition.replicas()));
        }
        return worst;
    }

    CompletableFuture<Rounds> search(ClusterState state, Search search, Caller caller) {
        ReplicaSelector selector = selectorOf(caller.parameters().token());
        if (caller.pin() != null) {
            return new Rounds(access.loop, state, selector, caller.pin().groups(), search, caller, tables).run();
        }
        // A replica that is cut off may still be recent enough for a caller that names a bound.
        return (caller.parameters().maxStalenessMillis() == Long.MAX_VALUE ? access.outages.over() : Done.now())
                .thenCompose(over -> searchNewest(state, search, caller, selector));
    }

    private CompletableFuture<Rounds> searchNewest(
            ClusterState state, Search search, Caller caller, ReplicaSelector selector) {
        String preference = caller.parameters().preference();
        List<Group> chosen = new ArrayList<>();
        for (Group group :
                groups(state, search.scopes().stream().map(Search.Scope::index).toList())) {
            chosen.add(new Group(
                    preference.isEmpty()
                            ? selector.byLoad(group.replicas())
                            : selector.byTurn(group.replicas(), preference.hashCode()),
                    group.targets()));
        }
        return new Rounds(access.loop, state, selector, chosen, search, caller, tables).run(historyOf(search));
    }

    private DraftHistory historyOf(Search search) {
        if (histories.size() > MOST_HISTORIES) {
            histories.clear();
        }
        return histories.computeIfAbsent(
                search.scopes().isEmpty() ? "" : search.scopes().getFirst().index(), unseen -> new DraftHistory());
    }

    /** Whether a search goes to the same replicas, with the same floors, in both states. */
    static boolean isAlike(ClusterState one, ClusterState other) {
        return one.version() == other.version()
                || (Refreshes.version(one) == Refreshes.version(other)
                        && one.layout().partitions().equals(other.layout().partitions()));
    }

    ReplicaSelector selectorOf(String token) {
        return trafficOf(token).selector();
    }

    private Traffic trafficOf(String token) {
        if (traffic.size() > MOST_TOKENS) {
            traffic.clear();
        }
        return traffic.computeIfAbsent(
                token, unseen -> new Traffic(new ReplicaSelector(access, network), new SearchWindow(access.loop)));
    }

    /** With the floors of the indexes that have these scopes. */
    List<Group> groups(ClusterState state, List<String> scopes) {
        if (state.version() != groupsVersion || groups.size() > MOST_CACHED_GROUPS) {
            groups.clear();
            groupsVersion = state.version();
        }
        List<String> refreshed = scopes.stream()
                .map(Names::nameOf)
                .filter(index -> Refreshes.hasOwnFloors(state, index))
                .toList();
        return groups.computeIfAbsent(refreshed, indexes -> groupsWith(state, Refreshes.floors(state, indexes)));
    }

    private static List<Group> groupsWith(ClusterState state, long[] floors) {
        Map<List<String>, List<IndexerMessages.Target>> byReplicas = new LinkedHashMap<>();
        for (Partition partition : state.layout().partitions()) {
            byReplicas
                    .computeIfAbsent(partition.replicas(), names -> new ArrayList<>())
                    .add(IndexerMessages.Target.of(partition, shard -> floors[shard])
                            .asOf(Refreshes.version(state)));
        }
        return byReplicas.entrySet().stream()
                .map(set -> new Group(set.getKey(), set.getValue()))
                .toList();
    }
}
