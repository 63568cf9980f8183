package dev.shardlog.cluster;

import dev.shardlog.runtime.Wire;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.stream.Collectors;

/**
 * How far the metadata has been archived in the bucket. The archive is a series of numbered objects for each timeline.
 *
 * @param timeline 0 at first; each recovery begins a later one
 * @param claim the latest object that has been given to a node to store
 * @param image the number of the latest object that is stored and holds a whole state
 * @param archivedVersion that of the newest state that a recovery is sure to find
 * @param coveredVersion the same, or the next one if that did nothing but record it
 */
public record ArchiveState(int timeline, Claim claim, long image, long archivedVersion, long coveredVersion) {
    /**
     * Only this run of this node ever stores the object of this number, so its key has one content.
     *
     * @param unfinished how many claims in a row, up to this one, have not been reported as stored
     */
    public record Claim(long number, String node, long run, int unfinished) {}

    private static final String KEY = ValueKey.ARCHIVE.text();
    private static final String DEBT_KEY = ValueKey.ARCHIVE_DEBT.text();
    private static final String NAMES_KEY = ValueKey.ARCHIVE_NAMES.text();
    private static final Claim UNCLAIMED = new Claim(0, "", 0, 0);

    private static final List<ValueKey> DECIDING =
            Arrays.stream(ValueKey.values()).filter(ValueKey::decidesAnswers).toList();

    public static ArchiveState of(ClusterState state) {
        Stored stored = state.values().get(KEY);
        return stored == null
                ? new ArchiveState(0, UNCLAIMED, 0, 0, 0)
                : Wire.decode(stored.bytes(), ArchiveState.class);
    }

    /** Begins a timeline, whose object 0 must be an image of the draft's state. */
    public static void restart(Draft draft, int timeline) {
        new ArchiveState(timeline, UNCLAIMED, 0, draft.version(), draft.version()).storeIn(draft);
    }

    /** The latest version that something has relied on before it was archived, or 0. It may have been archived since. */
    public static long debt(ClusterState state) {
        return state.versionOf(DEBT_KEY);
    }

    /** The latest version that has changed an index, a field, an alias, a shortage, a template, a token, a setting, the format or who consumes, since the archive began. */
    public static long namesVersion(ClusterState state) {
        return state.versionOf(NAMES_KEY);
    }

    public static boolean isInDebt(ClusterState state) {
        return debt(state) > 0 && !of(state).covers(debt(state)) && isKept(state);
    }

    /**
     * False until the first object is claimed, which will hold all that came before, and once the last node that could archive
     * has been removed.
     */
    public static boolean isKept(ClusterState state) {
        return state.versionOf(KEY) > 0 && !state.hasLeft(of(state).claim().node());
    }

    /** Whether a node uses the bucket that holds the archive. */
    public static boolean isKeptBy(Member node) {
        return node.role() == Role.INDEXER
                || (node.role() == Role.OBJECT_LOG && node.backend().equals(LogArchive.BACKEND));
    }

    public boolean covers(long version) {
        return version <= coveredVersion;
    }

    /** Call it after each command. While the archive is in debt, a change of names adds to the debt, and nothing waits. */
    static void noteNames(Draft draft) {
        ClusterState before = draft.before;
        ClusterState after = draft.finish();
        if ((differInNames(before, after)
                        || before.format() != after.format()
                        || differInConsumers(before, after)
                        || differInSettings(before.settings(), after.settings()))
                && isKept(before)) {
            draft.values().put(NAMES_KEY, new Stored(draft.version(), new byte[0]));
            if (isInDebt(before)) {
                owe(draft);
            }
        }
    }

    @SuppressWarnings("ReferenceEquality") // States share what has not changed.
    private static boolean differInNames(ClusterState before, ClusterState after) {
        return before.values() != after.values()
                && DECIDING.stream()
                        .map(ValueKey::text)
                        .anyMatch(key -> key.endsWith("/")
                                ? !before.values(key).equals(after.values(key))
                                : before.versionOf(key) != after.versionOf(key));
    }

    @SuppressWarnings("ReferenceEquality")
    private static boolean differInConsumers(ClusterState before, ClusterState after) {
        return before.consumers() != after.consumers()
                && !ownersOfConsumers(before).equals(ownersOfConsumers(after));
    }

    /** Indexers register again by themselves, and a commit that is lost only keeps more log. */
    private static Map<String, String> ownersOfConsumers(ClusterState state) {
        return state.consumers().entrySet().stream()
                .filter(consumer -> !consumer.getValue().indexer())
                .collect(Collectors.toMap(
                        Map.Entry::getKey,
                        consumer ->
                                Objects.requireNonNullElse(consumer.getValue().owner(), "")));
    }

    private static boolean differInSettings(Settings before, Settings after) {
        return before.retentionMillis() != after.retentionMillis()
                || before.replicas() != after.replicas()
                || before.partitions() != after.partitions();
    }

    static void owe(Draft draft) {
        draft.values().put(DEBT_KEY, new Stored(draft.version(), new byte[0]));
    }

    void storeIn(Draft draft) {
        draft.values().put(KEY, new Stored(draft.version(), Wire.encode(this)));
    }
}
