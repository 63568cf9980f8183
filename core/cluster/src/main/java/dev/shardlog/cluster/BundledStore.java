package dev.shardlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.loglet.Registry.Liveness;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** Which backends rest on the bundled object store, and whether that can serve them. */
public final class BundledStore {
    /** The level from which the metadata has the store's addresses. */
    static final int LEVEL = 6;

    private static final String ADDRESSES = ValueKey.BUNDLED_ADDRESSES.text();

    private BundledStore() {}

    /** What tells the metadata at which addresses the store serves its bucket, unless it knows or cannot yet take that. */
    public static Optional<Command> announce(ClusterState state, List<String> addresses) {
        return state.format() < LEVEL || state.values().containsKey(ADDRESSES)
                ? Optional.empty()
                : Optional.of(Command.Put.replacing(state, ADDRESSES, encode(addresses)));
    }

    /**
     * What a move to the bucket at these addresses has to write. The cluster may return to the store by another host name, or by
     * only some of its endpoints. So once it has left, any bucket of the store's name counts as the store.
     */
    public static Map<String, byte[]> onMoveTo(ClusterState state, List<String> target) {
        boolean mayReturn = wasLeft(state)
                && addresses(state)
                        .map(address -> address.substring(address.lastIndexOf('/') + 1))
                        .anyMatch(name -> target.stream().anyMatch(address -> address.endsWith("/" + name)));
        return mayReturn ? Map.of(ADDRESSES, encode(target)) : Map.of();
    }

    /** Whether {@code move-bucket} is known to have taken the cluster elsewhere. */
    static boolean wasLeft(ClusterState state) {
        return addresses(state)
                .anyMatch(address -> state.values().containsKey(ValueKey.FORMER_BUCKETS.text() + address));
    }

    private static Stream<String> addresses(ClusterState state) {
        Stored stored = state.values().get(ADDRESSES);
        return stored == null ? Stream.empty() : new String(stored.bytes(), UTF_8).lines();
    }

    private static byte[] encode(List<String> addresses) {
        return String.join("\n", addresses).getBytes(UTF_8);
    }

    /** The store takes one access key, so a backend whose services all use others has an outside bucket. */
    public static boolean holds(ClusterState state, String backend) {
        if (state.backend(backend).servedBy() != Role.OBJECT_LOG
                || state.settings().expected(Role.OBJECT_STORE).isEmpty()
                || wasLeft(state)) {
            return false;
        }
        List<Long> taken =
                state.members(Role.OBJECT_STORE).stream().map(Member::bucketKey).toList();
        List<Long> used = state.members(Role.OBJECT_LOG).stream()
                .filter(service -> service.backend().equals(backend) && service.liveness() != Liveness.LOST)
                .map(Member::bucketKey)
                .toList();
        return taken.isEmpty() || used.stream().anyMatch(key -> key == 0 || taken.contains(key));
    }

    /** What keeps the store from serving this backend, if anything does. */
    public static Optional<String> obstacle(ClusterState state, String backend) {
        int stores = state.settings().expected(Role.OBJECT_STORE).size();
        long up = state.members(Role.OBJECT_STORE).stream().filter(Member::up).count();
        return 2 * up <= stores && holds(state, backend)
                ? Optional.of(up + " of " + stores + " object stores are up")
                : Optional.empty();
    }
}
