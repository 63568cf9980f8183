package dev.shardlog.cluster;

import dev.shardlog.runtime.Done;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;

/**
 * The metadata's record of the services whose bucket has a lifecycle rule that will take the log away. Shards leave such a backend,
 * and its history is drained, for as long as the record stands. No order is changed, so shards return once the rule is removed.
 */
public final class ExpiringBuckets {
    private static final String PREFIX = ValueKey.EXPIRING_BUCKETS.text();

    /** Release 0.6.0 recorded a 1, which started no drain. It counts for nothing, so that old commands keep their verdicts. */
    private static final byte[] EXPIRES = {2};

    private static final long RESCUE_BYTES_PER_SECOND = 50_000_000;

    private ExpiringBuckets() {}

    /** A service that is down does not count, since it cannot take its word back. */
    public static boolean includes(ClusterState state, String backend) {
        return state.members().values().stream()
                .anyMatch(member -> member.up() && member.backend().equals(backend) && hasSaid(state, member.name()));
    }

    private static boolean hasSaid(ClusterState state, String service) {
        Stored said = state.values().get(PREFIX + service);
        return said != null && Arrays.equals(said.bytes(), EXPIRES);
    }

    /** The drain that saves a backend's history from a rule. A backend that is excluded or drained is better than none. */
    static Optional<BackendSpec.Drain> rescueOf(ClusterState state, String backend) {
        if (!includes(state, backend) || !state.isInUse(backend)) {
            return Optional.empty();
        }
        return state.backends().values().stream()
                .filter(spec -> !includes(state, spec.name()) && !Roster.isDismantled(state, spec))
                .min(Comparator.comparing(BackendSpec::excluded).thenComparing(spec -> spec.servedBy() != Role.BROKER))
                .map(spec -> new BackendSpec.Drain(spec.name(), RESCUE_BYTES_PER_SECOND, 0));
    }

    public static CompletableFuture<Done> record(Metadata metadata, String service, boolean expires) {
        ClusterState state = metadata.state();
        String key = PREFIX + service;
        if (expires ? hasSaid(state, service) : !state.values().containsKey(key)) {
            return Done.now();
        }
        Command.Put change = expires
                ? Command.Put.replacing(state, key, EXPIRES.clone())
                : new Command.Put(Map.of(key, state.versionOf(key)), Map.of(), List.of(key));
        return metadata.commit(change).thenApply(changed -> Done.DONE);
    }
}
