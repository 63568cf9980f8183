package dev.shardlog.client;

import dev.shardlog.protocol.Aliases;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Objects;
import java.util.Set;

/** The names that a producer has written to, and its last call to each index. While it keeps to one name, a note needs no lookup. */
final class Destinations {
    private static final class Use {
        long lastCall;
    }

    private final Set<String> names = new HashSet<>();
    private final Map<String, Use> byIndex = new HashMap<>();
    private String lastName = "";
    private Use lastUse = new Use();

    /** Notes a write whose name these aliases resolve. Between calls of {@link #aliasesChanged} they must be the same. */
    void note(String name, Aliases aliases, long call) {
        if (!name.equals(lastName)) {
            lastName = name;
            lastUse = use(name, Objects.requireNonNull(aliases.indexOf(name)));
        }
        lastUse.lastCall = call;
    }

    void note(String name, String index, long call) {
        Use use = use(name, index);
        use.lastCall = Math.max(use.lastCall, call);
    }

    private Use use(String name, String index) {
        names.add(name);
        return byIndex.computeIfAbsent(index, unseen -> new Use());
    }

    void aliasesChanged() {
        lastName = "";
    }

    /** The calls after this one have been taken back whole. */
    void forgetAfter(long call) {
        byIndex.values().forEach(use -> use.lastCall = Math.min(use.lastCall, call));
    }

    /** Whether the index may hold writes of this call or a later one. */
    boolean wroteSince(String index, long call) {
        Use use = byIndex.get(index);
        return use != null && use.lastCall >= call;
    }

    /** Whether they disagree about any of the names. */
    boolean differ(Aliases before, Aliases after) {
        return names.stream()
                .anyMatch(name -> !Objects.equals(
                        before.byName().get(name), after.byName().get(name)));
    }
}
