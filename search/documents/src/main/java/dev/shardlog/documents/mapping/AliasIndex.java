package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Stored;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What aliases say of each index, which the metadata keeps only by alias. Each answer is exact for the state that is given, and takes
 * decoding only the names that differ from the last one's. It lives on a loop.
 */
public final class AliasIndex {
    private final SeenValues names = new SeenValues(Names.NAMES);
    private final SeenValues pasts = new SeenValues(AliasHistory.FORMER);
    private final Map<String, Set<String>> aliasesByIndex = new HashMap<>();

    /** For each {@linkplain #isAliased aliased} name, how often the metadata shows that. */
    private final Map<String, Integer> mentions = new HashMap<>();

    private long version = -1;

    /** In name order. The caller gets a copy. */
    Set<String> aliasesOf(ClusterState state, String index) {
        advanceTo(state);
        return new TreeSet<>(aliasesByIndex.getOrDefault(index, Set.of()));
    }

    /** Whether a name is or was an alias, or takes or took the writes of one. */
    boolean isAliased(ClusterState state, String name) {
        advanceTo(state);
        return mentions.containsKey(name);
    }

    /** All such names. Any thread may use the result. */
    Set<String> aliased(ClusterState state) {
        advanceTo(state);
        return new HashSet<>(mentions.keySet());
    }

    private void advanceTo(ClusterState state) {
        if (state.version() == version) {
            return;
        }
        version = state.version();
        for (SeenValues.Change change : names.advanceTo(state)) {
            countTargets(change.name(), change.before(), -1);
            countTargets(change.name(), change.after(), 1);
        }
        for (SeenValues.Change change : pasts.advanceTo(state)) {
            countPast(change.name(), change.before(), -1);
            countPast(change.name(), change.after(), 1);
        }
    }

    private void countTargets(String name, @Nullable Stored stored, int sign) {
        List<Names.Target> targets = Names.decode(stored).targets();
        for (Names.Target target : targets) {
            Set<String> aliases = aliasesByIndex.computeIfAbsent(target.index(), first -> new TreeSet<>());
            if (sign > 0) {
                aliases.add(name);
            } else if (aliases.remove(name) && aliases.isEmpty()) {
                aliasesByIndex.remove(target.index());
            }
        }
        if (!targets.isEmpty()) {
            mention(name, sign);
            mention(Names.writeIndex(name, targets), sign);
        }
    }

    private void countPast(String name, @Nullable Stored stored, int sign) {
        for (AliasHistory.Target former : AliasHistory.decode(stored).targets()) {
            mention(name, sign);
            mention(former.index(), sign);
        }
    }

    private void mention(@Nullable String name, int sign) {
        if (name != null) {
            mentions.merge(name, sign, (before, more) -> before + more == 0 ? null : before + more);
        }
    }
}
