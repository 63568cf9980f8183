package dev.shardlog.cluster;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.List;
import java.util.Map;

/**
 * Says that another process is about to replace the listed run of one of the {@link ServingNodes}. That run may only be cut off, with
 * all its peers. So the new one joins only once the notice has reached something that they ask before they read without the metadata.
 */
public final class RestartNotice {
    private static final String PREFIX = ValueKey.RESTARTS.text();

    private RestartNotice() {}

    public static Command.Put of(ClusterState state, Member listed) {
        String key = PREFIX + listed.name();
        return new Command.Put(Map.of(key, state.versionOf(key)), Map.of(key, bytesOf(listed)), List.of());
    }

    /** The version that gave this run notice, or 0. */
    public static long since(ClusterState state, Member listed) {
        Stored stored = state.values().get(PREFIX + listed.name());
        return stored != null && Arrays.equals(stored.bytes(), bytesOf(listed)) ? stored.version() : 0;
    }

    /** The version of the latest notice to any run, or 0. */
    public static long latest(ClusterState state) {
        return state.values(PREFIX).values().stream()
                .mapToLong(Stored::version)
                .max()
                .orElse(0);
    }

    private static byte[] bytesOf(Member run) {
        return ByteBuffer.allocate(Long.BYTES).putLong(run.incarnation()).array();
    }
}
