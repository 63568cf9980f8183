package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.cluster.feed.MetadataProtocol;
import dev.shardlog.protocol.Aliases;
import dev.shardlog.runtime.Wire;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Where each name's writes have gone, as the metadata keeps it, and the {@link Aliases} that follow from that.
 *
 * <pre>
 * aliases-version    that of {@link Aliases}; absent until the first change
 * former/NAME        a {@link Past}, kept for good
 * </pre>
 */
public final class AliasHistory {
    /** A resend that is older than this many swaps of its alias is refused as a conflict. */
    static final int SWAPS_KEPT = 100;

    /** The share of a command that the pasts of its names may take. */
    private static final int BYTES_IN_COMMAND = MetadataProtocol.MAX_PATCH_BYTES / 2;

    public static final long UNDATED = 0;

    static final String VERSION = ValueKey.ALIASES_VERSION.text();
    static final String FORMER = ValueKey.FORMER_ALIASES.text();

    /** Stands for the aliases that were made before they had versions. */
    private static final long UNVERSIONED = 1;

    /**
     * @param generation that of the index's name
     * @param free whether the index was only a name that nothing had been written to
     * @param copied whether the name has left it by a reindex
     * @param atMicros when it did; {@link #UNDATED} before 0.7.0
     */
    record Target(@Nullable String index, int generation, long until, boolean free, boolean copied, long atMicros) {}

    /** @param targets newest first */
    record Past(List<Target> targets, boolean complete) {}

    private final SeenValues names = new SeenValues(Names.NAMES);
    private final SeenValues pasts = new SeenValues(FORMER);
    private @Nullable Aliases known;

    /** Cheap unless the version has changed since the last call, and then it decodes only the names that have. */
    public Aliases of(ClusterState state) {
        if (!state.isCreated()) {
            return Aliases.NONE;
        }
        long version = storedVersion(state);
        if (known == null || known.version() < version) {
            Map<String, Aliases.Alias> byName = updated(known == null ? Map.of() : known.byName(), state);
            known = new Aliases(byName.isEmpty() ? version : Math.max(version, UNVERSIONED), byName);
        }
        return known;
    }

    private Map<String, Aliases.Alias> updated(Map<String, Aliases.Alias> before, ClusterState state) {
        Set<String> renamed = new HashSet<>();
        names.advanceTo(state).forEach(change -> renamed.add(change.name()));
        Set<String> stale = new HashSet<>(renamed);
        pasts.advanceTo(state).forEach(change -> stale.add(change.name()));
        before.forEach((name, alias) -> {
            for (Aliases.Former former : alias.former()) {
                // Whether that index still exists depends on its own name.
                if (renamed.contains(former.index())) {
                    stale.add(name);
                }
            }
        });
        Map<String, Aliases.Alias> byName = new TreeMap<>(before);
        stale.forEach(name -> byName.compute(name, (same, old) -> aliasOf(state, name)));
        return byName;
    }

    /** Null for a name that never was an alias. */
    private static Aliases.@Nullable Alias aliasOf(ClusterState state, String name) {
        List<Names.Target> targets = Names.of(state, name).targets();
        Past past = pastOf(state, name);
        if (targets.isEmpty() && past.targets().isEmpty()) {
            return null;
        }
        List<Aliases.Former> former = past.targets().stream()
                .map(target -> new Aliases.Former(
                        target.index(), target.until(), exists(state, target), target.free(), target.copied()))
                .toList();
        return new Aliases.Alias(Names.writeIndex(name, targets), former, past.complete());
    }

    /** It must change only with the version, so it does not ask whether a write has created the index yet. */
    private static boolean exists(ClusterState state, Target target) {
        return target.index() != null
                && !target.copied()
                && Names.of(state, target.index()).generation() == target.generation()
                && !Names.isAlias(state, target.index());
    }

    /** The version that every writer has to know before the changes so far are complete. */
    public static long storedVersion(ClusterState state) {
        Stored stored = state.values().get(VERSION);
        return stored == null ? 0 : Wire.decode(stored.bytes(), Long.class);
    }

    /** Whether the aliases have had a new version since this version of the metadata. */
    public static boolean hasChangedSince(ClusterState state, long metadataVersion) {
        return changedAt(state) > metadataVersion;
    }

    /** The version of the metadata that gave the aliases theirs. */
    public static long changedAt(ClusterState state) {
        return state.versionOf(VERSION);
    }

    /** The version of the aliases since which a name's writes go to its present index, or 0 if they always have. */
    public static long lastMove(ClusterState state, String name) {
        List<Target> past = pastOf(state, name).targets();
        return past.isEmpty() ? 0 : past.getFirst().until();
    }

    /** When a name last left an index that it may have written to: {@link #UNDATED} if that is not known, and the least long if never. */
    public static long movedAtMicros(ClusterState state, String name) {
        List<Target> past = pastOf(state, name).targets();
        return past.isEmpty() || (past.getFirst().free() && !wasUsedBeforeItsPast(state, name) && past.size() == 1)
                ? Long.MIN_VALUE
                : past.getFirst().atMicros();
    }

    /** When a job last swapped some alias to this scope, wherever that alias has gone since. The least long if none has. */
    public static long filledAtMicros(ClusterState state, String scope) {
        long latest = Long.MIN_VALUE;
        for (String key : state.values(FORMER).keySet()) {
            String name = key.substring(FORMER.length());
            String index = Names.writeIndex(name, Names.of(state, name).targets());
            boolean wentThere = index != null && scope.equals(Names.presentScope(state, index));
            for (Target left : pastOf(state, name).targets()) {
                if (wentThere && left.copied()) {
                    latest = Math.max(latest, left.atMicros());
                }
                wentThere = left.index() != null && scope.equals(Names.scope(left.index(), left.generation()));
            }
        }
        return latest;
    }

    /**
     * Whether a name has stood for more than one index, or for one and for none, up to a version of the aliases.
     *
     * @param state may be older than the aliases. If it is not, the answer for a version never changes
     */
    public static boolean hasMoved(ClusterState state, Aliases aliases, String name, long version) {
        List<Aliases.Former> left = aliases.formerOf(name).stream()
                .filter(former -> former.until() <= version)
                .toList();
        if (!aliases.isComplete(name) || left.size() > 1) {
            return true;
        }
        return !left.isEmpty() && (!left.getFirst().free() || wasUsedBeforeItsPast(state, name));
    }

    /** The indexes that a name's writes have gone to, and that still exist. Null if not all are known. */
    public static @Nullable Set<String> everMeant(ClusterState state, String name) {
        Past past = pastOf(state, name);
        if (!past.complete()) {
            return null;
        }
        Set<String> indexes = new TreeSet<>(Names.isAlias(state, name) ? Set.of() : Set.of(name));
        Names.of(state, name).targets().forEach(target -> indexes.add(target.index()));
        past.targets().stream()
                .flatMap(target -> Stream.ofNullable(target.index()))
                .filter(index -> Names.isIndex(state, index))
                .forEach(indexes::add);
        return indexes;
    }

    /** A name is also free once its index has been deleted. */
    private static boolean wasUsedBeforeItsPast(ClusterState state, String name) {
        List<Target> past = pastOf(state, name).targets();
        return past.isEmpty()
                ? Names.isIndex(state, name) || Names.of(state, name).generation() > 0
                : past.getLast().generation() > 0;
    }

    /** Adds the next version to a command that takes the names' turn. */
    static void advance(ClusterState state, Map<String, byte[]> writes) {
        writes.put(VERSION, Wire.encode(nextVersion(state)));
    }

    /**
     * Adds to such a command that a name's writes no longer go to {@code index}.
     *
     * @param sharers how many names the command may move. Each keeps as much of its past as fits its share
     */
    static void moved(
            ClusterState state,
            String name,
            @Nullable String index,
            boolean free,
            boolean copied,
            long atMicros,
            int sharers,
            Map<String, byte[]> writes) {
        Past past = pastOf(state, name);
        Target left = new Target(
                index,
                index == null ? 0 : Names.of(state, index).generation(),
                nextVersion(state),
                free,
                copied,
                atMicros);
        List<Target> all =
                Stream.concat(Stream.of(left), past.targets().stream()).toList();
        int kept = Math.min(all.size(), SWAPS_KEPT);
        byte[] encoded = encode(all, kept, past.complete());
        while (kept > 1 && encoded.length > BYTES_IN_COMMAND / sharers) {
            kept /= 2;
            encoded = encode(all, kept, past.complete());
        }
        writes.put(FORMER + name, encoded);
        advance(state, writes);
    }

    private static byte[] encode(List<Target> targets, int kept, boolean complete) {
        return Wire.encode(new Past(targets.subList(0, kept), complete && kept == targets.size()));
    }

    private static long nextVersion(ClusterState state) {
        return Math.max(storedVersion(state), UNVERSIONED) + 1;
    }

    private static Past pastOf(ClusterState state, String name) {
        return decode(state.values().get(FORMER + name));
    }

    static Past decode(@Nullable Stored stored) {
        return stored == null ? new Past(List.of(), true) : Wire.decode(stored.bytes(), Past.class);
    }
}
