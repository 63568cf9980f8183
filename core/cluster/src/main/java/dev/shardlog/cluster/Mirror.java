package dev.shardlog.cluster;

import static java.util.Objects.requireNonNull;

import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Request;
import dev.shardlog.runtime.Wire;
import dev.shardlog.runtime.WireName;
import java.time.Duration;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Stream;

/**
 * The order to keep a second bucket that is enough to start a cluster from. See journal/mirror.md.
 *
 * <pre>
 * mirror/order       this record. It stays when the mirror is turned off, so that the same bucket can be taken up again
 * mirror/access      the bucket's description and keys, encrypted with the nodes' secret; absent while the mirror is off
 * mirror/progress    the {@link MirrorProgress}
 * mirror/replaced    empty; present once it has been promoted in earnest, until the next order
 * </pre>
 *
 * @param folder where its objects lie in that bucket, which becomes the folder of a promoted cluster
 * @param bucket the bucket's name
 * @param addresses one for each of its endpoints
 */
public record Mirror(String folder, String bucket, List<String> addresses) {
    /** From this level on, a cluster stops taking writes once it {@linkplain #isReplaced is replaced}. */
    public static final int STOP_LEVEL = 6;

    /** What clients and operators are told then. */
    public static final String REPLACED_WORDS =
            "this cluster takes no more writes, because another has been promoted from its"
                    + " mirror. Send clients there. If this one is to go on instead, run 'mirror --off' or 'mirror --to'";

    static final String PREFIX = "mirror/";
    private static final String REPLACED = ValueKey.MIRROR_REPLACED.text();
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
                new Command.Put(Map.of(KEY, state.versionOf(KEY)), writes, andReplaced(state)));
    }

    public static Command turnOff(ClusterState state) {
        return of(state)
                .<Command>map(mirror -> new Command.Noted(
                        "turned the mirror off",
                        new Command.Put(
                                Map.of(KEY, state.versionOf(KEY)),
                                Map.of(KEY, Wire.encode(mirror)),
                                andReplaced(state, ACCESS))))
                .orElse(Command.Put.NOTHING);
    }

    /** An order ends a stop, also one that is recorded after the operator's state. */
    private static List<String> andReplaced(ClusterState state, String... removals) {
        return Stream.concat(Stream.of(removals), Stream.of(REPLACED).filter(key -> state.format() >= STOP_LEVEL))
                .toList();
    }

    /** Whether a cluster that was promoted from the mirror has taken this one's place, and would lack any further write. */
    public static boolean isReplaced(ClusterState state) {
        return state.versionOf(REPLACED) != 0;
    }

    /** Refuses a write then. A client may send it to the other cluster, or an operator may let this one go on. */
    public static void requireNotReplaced(ClusterState state) {
        if (isReplaced(state)) {
            throw Failure.retryable(REPLACED_WORDS);
        }
    }

    /** Records the stop, unless there has been another order since this state. It needs {@link #STOP_LEVEL}. */
    public static Command replaced(ClusterState state) {
        return new Command.Noted(
                "stopped taking writes, since the mirror has been promoted",
                new Command.Put(
                        Map.of(KEY, state.versionOf(KEY), REPLACED, 0L), Map.of(REPLACED, new byte[0]), List.of()));
    }

    /** Stores the same description, encrypted with other secrets. */
    public static Command reseal(ClusterState state, byte[] access) {
        return Command.Put.replacing(state, ACCESS, access);
    }
}
