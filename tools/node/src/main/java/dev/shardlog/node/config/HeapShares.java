package dev.shardlog.node.config;

import dev.shardlog.cluster.Role;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** How the nodes of one machine share half of its memory as heap. The rest is for buffers and the page cache. */
public final class HeapShares {
    private static final int HALF = 50;

    private HeapShares() {}

    public static int weight(Role role) {
        return switch (role) {
            case METADATA, COORDINATOR -> 1;
            case BROKER, OBJECT_STORE -> 2;
            case WRITER -> 4;
            case OBJECT_LOG -> 5;
            case INDEXER -> 6;
        };
    }

    /** @param machine the roles of all of the machine's nodes, this one included */
    static int percent(Role role, List<Role> machine) {
        return Math.max(
                1,
                HALF
                        * weight(role)
                        / machine.stream().mapToInt(HeapShares::weight).sum());
    }

    /** For a machine that is as crowded as the model's. */
    static @Nullable Integer percentLike(Role role, NodeConfig model) {
        Integer models = model.heapPercent();
        return models == null || models >= HALF
                ? models
                : Integer.valueOf(Math.clamp((long) models * weight(role) / weight(model.role()), 1, HALF));
    }
}
