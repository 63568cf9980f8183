package dev.shardlog.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;

import dev.shardlog.log.Chain;
import dev.shardlog.log.Segment;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Periods;
import dev.shardlog.runtime.Register;
import dev.shardlog.runtime.Wire;
import java.time.Duration;
import java.util.List;

/**
 * The settings {@code archive} and {@code broker_retention}. While the first is on, the brokers' log is copied to the cluster's
 * bucket, and an ended segment leaves the brokers once the second has passed. See journal/brokers-packs.md.
 */
public final class LogArchive {
    /** The backend whose services keep the copy. */
    public static final String BACKEND = "objects";

    /** Absent until it is first turned off, and empty while it is off. */
    static final String KEY = ValueKey.LOG_ARCHIVE.text();

    private static final String RETENTION_KEY = ValueKey.BROKER_RETENTION.text();

    /** A segment is open for up to an hour, and its move takes some minutes. */
    private static final Duration BESIDES_RETENTION = Duration.ofMinutes(75);

    public static final Duration DEFAULT_RETENTION = Duration.ofMinutes(45);

    private LogArchive() {}

    public static boolean isOn(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null || stored.bytes().length > 0;
    }

    public static long brokerRetentionMillis(ClusterState state) {
        Stored stored = state.values().get(RETENTION_KEY);
        return stored == null ? DEFAULT_RETENTION.toMillis() : Wire.decode(stored.bytes(), Long.class);
    }

    /** Whether what lies on this backend is copied. */
    public static boolean covers(ClusterState state, String backend) {
        return state.backend(backend).servedBy() == Role.BROKER && isKept(state);
    }

    /** Whether it is on, and has a service. */
    public static boolean isKept(ClusterState state) {
        return isOn(state)
                && state.members(Role.OBJECT_LOG).stream()
                        .anyMatch(service -> service.backend().equals(BACKEND) && !state.isLeaving(service.name()));
    }

    /**
     * The backends whose last service has left, and for which it falls to this node to delete what the services had stored. Indexers
     * share the archive's folder, so they sweep that. Any other falls to the coordinators.
     */
    public static List<String> sweptBy(ClusterState state, String node) {
        return state.backends().values().stream()
                .filter(spec -> spec.servedBy() == Role.OBJECT_LOG)
                .map(BackendSpec::name)
                .filter(backend -> isOrphaned(state, backend)
                        && state.members(sweeperOf(state, backend)).stream()
                                .filter(Member::up)
                                .limit(1)
                                .anyMatch(first -> first.name().equals(node)))
                .toList();
    }

    private static boolean isOrphaned(ClusterState state, String backend) {
        List<Member> services = state.members().values().stream()
                .filter(member -> member.backend().equals(backend))
                .toList();
        return !services.isEmpty() && services.stream().allMatch(service -> state.hasLeft(service.name()));
    }

    private static Role sweeperOf(ClusterState state, String backend) {
        return backend.equals(BACKEND)
                        && !state.settings().expected(Role.INDEXER).isEmpty()
                ? Role.INDEXER
                : Role.COORDINATOR;
    }

    /**
     * Whether the bucket may have the only copy of a segment. A lone bundled store would lose it with one disk, and a backend
     * that is drained or excluded may be about to be turned off.
     */
    public static boolean replacesBrokers(ClusterState state) {
        return isKept(state)
                && !state.backend(BACKEND).excluded()
                && state.backend(BACKEND).drain() == null
                && !(state.settings().expected(Role.OBJECT_STORE).size() == 1 && BundledStore.holds(state, BACKEND));
    }

    /** Whether the ended segments of this backend leave it for the bucket. */
    public static boolean movesFrom(ClusterState state, String backend) {
        return covers(state, backend) && replacesBrokers(state);
    }

    /** For how much of the log a backend needs room, while the bucket works. */
    public static long keptMillisOn(ClusterState state, String backend) {
        long retentionMillis = state.settings().retentionMillis();
        return movesFrom(state, backend) ? keptMillis(retentionMillis, brokerRetentionMillis(state)) : retentionMillis;
    }

    /** The same for brokers whose segments do move. */
    public static long keptMillis(long retentionMillis, long brokerRetentionMillis) {
        return Math.min(retentionMillis, brokerRetentionMillis + BESIDES_RETENTION.toMillis());
    }

    /** The segments that are due to leave the brokers. A takeover's checkpoint stays, so that writes never need the bucket. */
    public static List<Segment> aged(ClusterState state, int shard) {
        Chain chain = state.shard(shard).chain();
        SegmentId young = SegmentAges.of(state).firstYoungerThan(brokerRetentionMillis(state), shard);
        return chain.isRebuilding() || !replacesBrokers(state)
                ? List.of()
                : chain.beforeNewestCheckpoint().stream()
                        .takeWhile(segment -> segment.id().compareTo(young) < 0)
                        .filter(segment -> isCopied(state, segment))
                        .toList();
    }

    /** One without a checkpoint holds no write. */
    public static boolean isCopied(ClusterState state, Segment segment) {
        return segment.checkpointed() && state.backend(segment.backend()).servedBy() == Role.BROKER;
    }

    /** Whether the bucket has had one label since a version, and is not being moved. */
    static boolean hasSameBucketSince(ClusterState state, long version) {
        Stored label = state.values().get(BackendSpec.LABELS + BACKEND);
        return label != null
                && label.version() <= version
                && !new String(label.bytes(), UTF_8).startsWith(Register.MOVING);
    }

    static void set(Draft draft, boolean on) {
        if (on != isOn(draft.before)) {
            draft.values().put(KEY, new Stored(draft.version(), new byte[on ? 1 : 0]));
            draft.note(0, "set the archive to " + (on ? "on" : "off"));
        }
    }

    static void setBrokerRetention(Draft draft, long millis) {
        if (millis != brokerRetentionMillis(draft.before)) {
            draft.values().put(RETENTION_KEY, new Stored(draft.version(), Wire.encode(millis)));
            draft.note(0, "set the brokers' retention to " + Periods.spell(millis));
        }
    }
}
