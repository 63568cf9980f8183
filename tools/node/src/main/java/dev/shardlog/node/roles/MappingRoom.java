package dev.shardlog.node.roles;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.documents.mapping.MappingRooms;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/**
 * Keeps the cluster told how many mapped fields this node's heap holds. It stops a node that joins, or comes back with less, if
 * there are more already.
 */
final class MappingRoom {
    private static final Duration PERIOD = Duration.ofMillis(250);

    private final Loop loop;
    private final Metadata metadata;
    private final String node;
    private final HeapPlan.Pooled plan;
    private final long mostValues;
    private boolean announcing;

    private MappingRoom(Loop loop, Metadata metadata, String node, HeapPlan.Pooled plan) {
        this.loop = loop;
        this.metadata = metadata;
        this.node = node;
        this.plan = plan;
        this.mostValues = plan.mostValues();
    }

    /** Returns the presence that the role has to report to. Call it on the loop. */
    static Presence keep(Loop loop, Metadata metadata, Presence presence, HeapPlan.Pooled plan) {
        MappingRoom room = new MappingRoom(loop, metadata, presence.name(), plan);
        loop.every(PERIOD, room::announce);
        return presence.reportingTo(condition -> presence.report(condition.with(Map.of(), room.problems())));
    }

    private void announce() {
        if (!announcing && metadata.state().isCreated()) {
            MappingRooms.requireRoom(metadata.state(), node, plan);
            MappingRooms.announce(metadata.state(), node, mostValues).ifPresent(command -> {
                announcing = true;
                loop.after(metadata.commit(command), () -> announcing = false);
            });
        }
    }

    private List<String> problems() {
        return MappingRooms.neededIn(metadata.state()) <= mostValues
                ? List.of()
                : List.of("the cluster maps more than the " + mostValues
                        + " fields that its heap has room for: delete an index, or give it a larger heap");
    }
}
