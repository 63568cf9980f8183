package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Role;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.TimelineJump;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.log.Chain;
import dev.shardlog.loglet.Placement;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Wire;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;

/**
 * What a recovery of the metadata changes of the names.
 *
 * <pre>
 * deletions-in-doubt    empty; there while the log may have drops whose deletion the metadata lacks
 * servers-without-drops the brokers and object-log services that have no such drop; there while others may yet bring one
 * </pre>
 */
public final class RecoveredNames {
    private static final String IN_DOUBT = ValueKey.DELETIONS_IN_DOUBT.text();
    private static final String WITHOUT_DROPS = ValueKey.SERVERS_WITHOUT_DROPS.text();

    /** Where there may be drops whose deletion the recovered state lacks. */
    public enum LostDrops {
        NOWHERE,
        ON_UNKNOWN_NODES,
        ANYWHERE
    }

    /** What may be missing of all that was there when the recovered state was made. */
    public enum Damage {
        NONE,
        /** Part of the log. Snapshots have every drop whose {@link Deletion} is off the record. */
        LOG,
        LOG_AND_SNAPSHOTS
    }

    private RecoveredNames() {}

    /**
     * Clients may know later aliases, so their version jumps. The log may have first writes whose index was not archived.
     * A name's last drop is logged again only if it may lie in a gap, since a consumer that began after the first takes the second
     * for news. Its writer decides for each shard, by the first drop's producer or by the {@link DropBounds}, where the state has those.
     */
    public static Command.Put command(TimelineJump jump, ProducerId dropper, LostDrops drops, Damage damage) {
        ClusterState found = jump.found();
        Map<String, byte[]> writes = new TreeMap<>();
        writes.put(AliasHistory.VERSION, Wire.encode(AliasHistory.storedVersion(found) + jump.step()));
        writes.put(Creations.COMPLETE, Wire.encode(false));
        Map<String, Deletion> recorded = new TreeMap<>();
        Deletion.all(found)
                .values()
                .forEach(deletion -> deletion.generations().keySet().forEach(name -> recorded.put(name, deletion)));
        Set<String> bounded = new TreeSet<>();
        for (String name : Names.all(found)) {
            int generation = Names.of(found, name).generation();
            Stored unfinished = found.values().get(Names.CLEARING + name);
            if (unfinished != null) {
                // It may have been finished long before the recovery, and the name used again.
                long beganMicros =
                        Wire.decode(unfinished.bytes(), ProducerId.class).issuedMicros();
                writes.putAll(Retirement.once(found, Names.scope(name, generation - 1), beganMicros));
            }
            boolean mayLackDrop = unfinished != null
                    || switch (damage) {
                        case NONE -> false;
                        // While the deleted index's mapping is kept, a restore may begin before its drop.
                        case LOG ->
                            recorded.containsKey(name)
                                    || found.values().containsKey(Names.RETIRED + Names.scope(name, generation - 1));
                        case LOG_AND_SNAPSHOTS -> true;
                    };
            if (!jump.gaps().isEmpty() && generation > 0 && mayLackDrop) {
                Deletion last = recorded.get(name);
                boolean hasSnapshots = damage != Damage.LOG_AND_SNAPSHOTS;
                ProducerId first = unfinished != null
                        ? Wire.decode(unfinished.bytes(), ProducerId.class)
                        : last == null ? null : last.dropper();
                // A writer of an earlier level would take a first drop that lies in a gap for present.
                boolean reuses = hasSnapshots && found.format() >= DropBounds.LEVEL;
                writes.put(Names.CLEARING + name, Wire.encode(reuses && first != null ? first : dropper));
                if (hasSnapshots && unfinished == null && last == null) {
                    bounded.add(name);
                }
            }
        }
        writes.putAll(DropBounds.repeating(found, bounded));
        if (drops == LostDrops.ANYWHERE) {
            writes.put(IN_DOUBT, new byte[0]);
        } else if (drops == LostDrops.ON_UNKNOWN_NODES && !found.values().containsKey(WITHOUT_DROPS)) {
            writes.put(WITHOUT_DROPS, Wire.encode(servers(found).toArray(String[]::new)));
        }
        return new Command.Put(Map.of(), writes, List.of());
    }

    /**
     * Whether no write may be logged yet. An indexer that meets a lost deletion's drop finishes it in every shard, which would take
     * what the shards without the drop had acknowledged since the recovery.
     */
    public static boolean holdWrites(ClusterState state) {
        return !state.layout().isEmpty() && (state.values().containsKey(IN_DOUBT) || mayGainDrops(state));
    }

    /** A shard's rebuild takes in what any server has that has joined by then, and the bucket's copy of the brokers' log. */
    private static boolean mayGainDrops(ClusterState state) {
        Stored known = state.values().get(WITHOUT_DROPS);
        return known != null
                && (state.shards().stream()
                                .anyMatch(shard -> shard.chain().isRebuilding() || mayHaveUsedSpares(shard.chain()))
                        || !List.of(Wire.decode(known.bytes(), String[].class)).containsAll(servers(state)));
    }

    /** A drain may have moved such a segment since. */
    private static boolean mayHaveUsedSpares(Chain chain) {
        return chain.segments().stream()
                .anyMatch(segment -> segment.placement().equals(Placement.SPARE) || segment.copy() != null);
    }

    private static List<String> servers(ClusterState state) {
        return state.members().values().stream()
                .filter(member -> member.role() == Role.BROKER || member.role() == Role.OBJECT_LOG)
                .map(Member::name)
                .toList();
    }

    /** Whether every shard has been rebuilt without an unknown server or that copy, so that {@link #release} need not wait. */
    public static boolean isSettled(ClusterState state) {
        return state.values().containsKey(WITHOUT_DROPS)
                && !state.values().containsKey(IN_DOUBT)
                && !mayGainDrops(state);
    }

    /** Commit it once the tails after a state that {@linkplain #holdWrites holds writes} have been applied. */
    public static Command.Put release() {
        return new Command.Put(Map.of(), Map.of(), List.of(IN_DOUBT, WITHOUT_DROPS));
    }
}
