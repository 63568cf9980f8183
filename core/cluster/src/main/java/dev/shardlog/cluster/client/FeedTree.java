package dev.shardlog.cluster.client;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.runtime.Address;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Who passes the metadata's commands on to whom. The first nodes follow the members, and each node feeds a few more.
 * A node's relay comes before it in one fixed order, so nodes with different views form no cycle.
 */
final class FeedTree {
    private static final int FAN_OUT = 16;

    /** Writers act on commands at once, so they are near the top. Indexers are the busiest, so they relay last. */
    private static final List<Role> RANKS =
            List.of(Role.COORDINATOR, Role.WRITER, Role.OBJECT_LOG, Role.BROKER, Role.OBJECT_STORE, Role.INDEXER);

    private FeedTree() {}

    /** The nearest node above this one that is up, or null if it should follow the members. */
    static @Nullable Address relayOf(String name, ClusterState state) {
        List<Member> nodes =
                RANKS.stream().flatMap(role -> state.members(role).stream()).toList();
        int place = nodes.stream().map(Member::name).toList().indexOf(name);
        while (place >= FAN_OUT) {
            place = place / FAN_OUT - 1;
            if (nodes.get(place).up()) {
                return nodes.get(place).address();
            }
        }
        return null;
    }
}
