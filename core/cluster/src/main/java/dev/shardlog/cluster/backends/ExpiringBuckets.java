package dev.shardlog.cluster.backends;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Done;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** The metadata's record of the services whose bucket has a lifecycle rule that will take the log away. */
public final class ExpiringBuckets {
    private static final String PREFIX = "expiring-buckets/";

    private ExpiringBuckets() {}

    /** A service that is down does not count, since it cannot take its word back. */
    public static boolean includes(ClusterState state, String backend) {
        return state.members().values().stream()
                .anyMatch(member -> member.up()
                        && member.backend().equals(backend)
                        && state.values().containsKey(PREFIX + member.name()));
    }

    static CompletableFuture<Done> record(Metadata metadata, String service, boolean expires) {
        ClusterState state = metadata.state();
        String key = PREFIX + service;
        if (state.values().containsKey(key) == expires) {
            return Done.now();
        }
        Command.Put change = expires
                ? Command.Put.replacing(state, key, new byte[] {1})
                : new Command.Put(Map.of(key, state.versionOf(key)), Map.of(), List.of(key));
        return metadata.commit(change).thenApply(changed -> Done.DONE);
    }
}
