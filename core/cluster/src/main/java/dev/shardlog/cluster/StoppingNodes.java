package dev.shardlog.cluster;

import java.nio.ByteBuffer;
import java.util.List;
import java.util.Map;

/** The runs that have been told to stop. They are still up, get no new work, and hand over what they have. */
public final class StoppingNodes {
    /** One value for each name, with the run that last stopped. A later run is not bound by it. */
    private static final String PREFIX = ValueKey.STOPPING.text();

    private StoppingNodes() {}

    public static Command announce(Member run) {
        return new Command.Put(
                Map.of(),
                Map.of(
                        PREFIX + run.name(),
                        ByteBuffer.allocate(Long.BYTES)
                                .putLong(run.incarnation())
                                .array()),
                List.of());
    }

    public static boolean includes(ClusterState state, String name) {
        Stored stored = state.values().get(PREFIX + name);
        if (stored == null) {
            return false;
        }
        Member member = state.members().get(name);
        return member != null && ByteBuffer.wrap(stored.bytes()).getLong() == member.incarnation();
    }
}
