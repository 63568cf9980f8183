package dev.shardlog.cluster;

import static java.util.Objects.requireNonNull;

import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;

/**
 * The order to keep a second bucket that is enough to start a cluster from. See journal/mirror.md.
 *
 * <pre>
 * mirror/order       this record. It stays when the mirror is turned off, so that the same bucket can be taken up again
 * mirror/access      the bucket's description and keys, encrypted with the nodes' secret; absent while the mirror is off
 * mirror/progress    the {@link MirrorProgress}
 * </pre>
 *
 * @param folder where its objects lie in that bucket, which becomes the folder of a promoted cluster
 * @param bucket the bucket's name
 * @param addresses one for each of its endpoints
 */
public record Mirror(String folder, String bucket, List<String> addresses) {
    static final String PREFIX = "mirror/";
    static final String KEY = ValueKey.MIRROR_ORDER.text();
    private static final String ACCESS = ValueKey.MIRROR_ACCESS.text();
    private static final Duration LEAST_PERIOD = Duration.ofSeconds(3);

    /** Each busy shard takes one put in a period, so this bounds their rate. */
    private static final Duration PERIOD_PER_SHARD = Duration.ofMillis(12);

    /**
     * To a service of {@code objects}: tries a bucket as the mirror.
     *
     * @param description as in the file of {@code up --bucket}
     */
    @WireName("mirror.try")
    public record Try(byte[] description) implements Request<Tried> {}

    /** @param access the description, encrypted */
    public record Tried(Mirror mirror, byte[] access) {}

    /** Empty while it is off. */
    public static Optional<Mirror> of(ClusterState state) {
        return state.versionOf(ACCESS) == 0 ? Optional.empty() : lastOf(state);
    }

    /** The same, even if it is off. */
    public static Optional<Mirror> lastOf(ClusterState state) {
        return Optional.ofNullable(state.values().get(KEY)).map(stored -> Wire.decode(stored.bytes(), Mirror.class));
    }

    /** The version at which it was last turned on, or 0 while it is off. */
    public static long since(ClusterState state) {
        return state.versionOf(ACCESS) == 0 ? 0 : state.versionOf(KEY);
    }

    /** Only while it is on. */
    public static byte[] access(ClusterState state) {
        return requireNonNull(state.values().get(ACCESS)).bytes();
    }

    /** The time from one mark to the next. */
    public static Duration period(ClusterState state) {
        return Collections.max(List.of(
                LEAST_PERIOD, PERIOD_PER_SHARD.multipliedBy(state.shards().size())));
    }

    /** The nodes that can keep it. */
    public static List<Member> keepers(ClusterState state) {
        return state.members(Role.OBJECT_LOG).stream()
                .filter(service -> service.up() && service.backend().equals(LogArchive.BACKEND))
                .toList();
    }

    public static Command turnOn(ClusterState state, Tried tried) {
        Mirror mirror = tried.mirror();
        Map<String, byte[]> writes = new TreeMap<>(Map.of(KEY, Wire.encode(mirror), ACCESS, tried.access()));
        if (lastOf(state).filter(last -> last.folder.equals(mirror.folder)).isEmpty()) {
            writes.put(MirrorProgress.KEY, Wire.encode(MirrorProgress.first(state)));
        } else if (since(state) == 0) {
            // Nobody has watched the bucket meanwhile.
            writes.put(
                    MirrorProgress.KEY,
                    Wire.encode(MirrorProgress.first(state)
                            .claimedBy(MirrorProgress.of(state).claim())));
        }
        return new Command.Noted(
                "set the mirror to folder " + mirror.folder + " of bucket " + mirror.bucket,
                new Command.Put(Map.of(KEY, state.versionOf(KEY)), writes, List.of()));
    }

    public static Command turnOff(ClusterState state) {
        return of(state)
                .<Command>map(mirror -> new Command.Noted(
                        "turned the mirror off",
                        new Command.Put(
                                Map.of(KEY, state.versionOf(KEY)), Map.of(KEY, Wire.encode(mirror)), List.of(ACCESS))))
                .orElse(Command.Put.NOTHING);
    }

    /** Stores the same description, encrypted with other secrets. */
    public static Command reseal(ClusterState state, byte[] access) {
        return Command.Put.replacing(state, ACCESS, access);
    }
}
