package dev.shardlog.node.roles;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.MappingRooms;
import dev.shardlog.runtime.HeapPlan;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Presence;
import java.time.Duration;
import java.util.List;
import java.util.Map;

/** Keeps the cluster told how many mapped fields this node's heap holds, and reports if there are more already. */
final class MappingRoom {
    private static final Duration PERIOD = Duration.ofMillis(250);

    private final Loop loop;
    private final Metadata metadata;
    private final String node;
    private final long mostValues;
    private boolean announcing;

    private MappingRoom(Loop loop, Metadata metadata, String node, long mostValues) {
        this.loop = loop;
        this.metadata = metadata;
        this.node = node;
        this.mostValues = mostValues;
    }

    /** Returns the presence that the role has to report to. Call it on the loop. */
    static Presence keep(Loop loop, Metadata metadata, Presence presence, HeapPlan.Pooled plan) {
        MappingRoom room = new MappingRoom(loop, metadata, presence.name(), plan.mostValues());
        loop.every(PERIOD, room::announce);
        return presence.reportingTo(condition -> presence.report(condition.with(Map.of(), room.problems())));
    }

    private void announce() {
        if (!announcing && metadata.state().isCreated()) {
            MappingRooms.announce(metadata.state(), node, mostValues).ifPresent(command -> {
                announcing = true;
                loop.after(metadata.commit(command), () -> announcing = false);
            });
        }
    }

    /** The write that takes the last of the room gets all its fields. */
    private List<String> problems() {
        return metadata.state().values().size() <= mostValues + Mapping.MAX_FIELDS
                ? List.of()
                : List.of("the cluster maps more than the " + mostValues
                        + " fields that its heap has room for: delete an index, or give it a larger heap");
    }
}
