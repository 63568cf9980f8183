package dev.shardlog.coordinator;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Layout;
import dev.shardlog.cluster.MachinePlacement;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Partition;
import dev.shardlog.cluster.Role;
import dev.shardlog.loglet.Registry.Liveness;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Collectors;

/**
 * The indexers that may hold copies.
 *
 * @param zones the zone of each
 * @param hosts the host of each that has ever joined
 * @param down those of them that do not run, and are still expected back
 */
record Fleet(Map<String, String> zones, Map<String, String> hosts, Set<String> down) {
    /** Longer than a restart or an upgrade of a machine, which should move nothing. */
    static final Duration GIVE_UP_AFTER = Duration.ofMinutes(10);

    static Fleet of(ClusterState state, Stopwatches waits) {
        Map<String, String> zones = new TreeMap<>();
        Set<String> down = new TreeSet<>();
        for (String name : state.settings().expected(Role.INDEXER)) {
            Member member = state.members().get(name);
            if (member == null || member.liveness() == Liveness.DOWN) {
                if (!waits.hasRun("down/" + name + "/" + (member == null ? 0 : member.incarnation()), GIVE_UP_AFTER)) {
                    zones.put(name, state.zoneOf(name));
                    down.add(name);
                }
            } else if (member.up()) {
                zones.put(name, member.zone());
            }
        }
        return new Fleet(zones, state.hostsOf(zones.keySet()), down);
    }

    List<List<String>> place(List<Partition> partitions, int replicas) {
        return MachinePlacement.choose(partitions, replicas, zones, hosts, down);
    }

    /** A new cluster may have left indexers idle because they share a machine, which shows only once the holders have joined. */
    boolean awaitsAddresses(Layout layout) {
        Set<String> holders =
                layout.all().flatMap(each -> each.holders().stream()).collect(Collectors.toSet());
        return layout.version() == 1
                && !holders.containsAll(zones.keySet())
                && down.stream().anyMatch(name -> holders.contains(name) && !hosts.containsKey(name));
    }

    boolean isAllDown() {
        return down.size() == zones.size();
    }
}
