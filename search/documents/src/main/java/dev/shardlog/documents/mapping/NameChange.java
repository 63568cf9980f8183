package dev.shardlog.documents.mapping;

import static java.util.Objects.requireNonNull;
import static java.util.Objects.requireNonNullElse;
import static java.util.stream.Collectors.joining;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Command;
import dev.shardlog.cluster.ElapsedTime;
import dev.shardlog.cluster.Recoveries;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Changes to indexes and aliases, each checked against those before it, that become one atomic command. */
public final class NameChange {
    private static final int LISTED = 3;

    private final ClusterState state;
    private final AliasIndex known;
    private final Map<String, Long> expected = new TreeMap<>();
    private final Map<String, byte[]> writes = new TreeMap<>();
    private final Map<String, Map<String, Names.Target>> aliases = new TreeMap<>();
    private final Set<String> removals = new TreeSet<>();
    private final Set<String> created = new TreeSet<>();
    private final Set<String> deleted = new TreeSet<>();
    private final Set<String> fenced = new TreeSet<>();
    private final Set<String> copied = new TreeSet<>();
    private final Map<String, Set<String>> aliasesByIndex = new HashMap<>();
    private @Nullable List<String> allIndexes;
    private long @Nullable [] heldAt;

    /** For a rare change, which may have to decode every alias. */
    public NameChange(ClusterState state) {
        this(state, new AliasIndex());
    }

    public NameChange(ClusterState state, AliasIndex known) {
        this.state = state;
        this.known = known;
    }

    public ClusterState before() {
        return state;
    }

    public void create(Mappings mappings, String index, Declaration declared) {
        String scope = Names.settledScope(state, index);
        if (Names.isAlias(state, index)) {
            throw Failure.invalid("Invalid index name [" + index + "], already exists as alias")
                    .as("invalid_index_name_exception");
        }
        if (Names.isIndex(state, index)) {
            throw Failure.invalid("index [" + index + "] already exists").as("resource_already_exists_exception");
        }
        writes.putAll(mappings.extend(state, scope, declared).writes());
        created.add(index);
    }

    public void delete(String index) {
        if (Names.isAlias(state, index)) {
            throw Failure.invalid("[" + index + "] is an alias; name its indexes instead");
        }
        if (deleted.contains(index)) {
            return;
        }
        requireIndex(index);
        end(index);
    }

    /** Ends a name's generation, whatever it stands for, because the log has its drop. */
    public void end(String name) {
        deleted.add(name);
        aliasesOf(name).forEach(alias -> targets(alias).remove(name));
    }

    public void addAlias(String alias, Names.Target target) {
        requireIndex(target.index());
        try {
            WriteRules.checkIndex(alias);
        } catch (Failure refused) {
            throw refused.as("invalid_alias_name_exception");
        }
        if (created.contains(alias) || (Names.isIndex(state, alias) && !deleted.contains(alias))) {
            throw Failure.invalid("Invalid alias name [" + alias + "], an index exists with the same name as the alias")
                    .as("invalid_alias_name_exception");
        }
        targets(alias).put(target.index(), target);
    }

    /** Moves every alias of an index to a copy of it. The rest of a request that is logged in part goes there too. */
    public void swapToCopy(String index, String copy) {
        for (String alias : aliasesBefore(index)) {
            boolean writes =
                    index.equals(Names.writeIndex(alias, Names.of(state, alias).targets()));
            Names.Target old = requireNonNull(targets(alias).remove(index));
            if (writes || !hasAlias(copy, alias)) {
                addAlias(alias, new Names.Target(copy, old.writable()));
            }
            if (writes) {
                copied.add(alias);
            }
        }
    }

    /** Makes another command part of this change. */
    public void include(Command.Put other) {
        expected.putAll(other.expected());
        writes.putAll(other.writes());
        removals.addAll(other.removals());
    }

    /** Gives the aliases a new version while this name is held. From the commit on, no write to it that was sent before is logged. */
    public void fence(String name) {
        fenced.add(name);
        AliasHistory.advance(state, writes);
    }

    /** Returns whether the index had it, after the changes so far. */
    public boolean removeAlias(String alias, String index) {
        requireIndex(index);
        return hasAlias(index, alias) && targets(alias).remove(index) != null;
    }

    /** Every index from before the change, for a pattern to choose from. */
    public List<String> allIndexes() {
        if (allIndexes == null) {
            allIndexes = Names.allIndexes(state);
        }
        return allIndexes;
    }

    /** Whether an index that the metadata does not have yet could alter it. After a recovery, that may be a later generation of one that it deletes. */
    public boolean mayMeetNewIndex() {
        return allIndexes != null
                || !freeNames().isEmpty()
                || (!deleted.isEmpty() && !Recoveries.of(state).jumps().isEmpty());
    }

    public Set<String> deleted() {
        return Collections.unmodifiableSet(deleted);
    }

    /** What every writer has to {@linkplain Holds hold} before it is committed: each redirected name, the index that takes its writes now, and each whose term changes. */
    public Set<String> namesToHold() {
        Set<String> names = redirected();
        for (String name : List.copyOf(names)) {
            names.add(requireNonNullElse(
                    Names.writeIndex(name, Names.of(state, name).targets()), name));
        }
        names.addAll(fenced);
        names.addAll(gettingOwnTerms());
        return names;
    }

    /** The indexes that it gives terms of their own. A copy is left out, since its job writes to it while the others are held. */
    private List<String> gettingOwnTerms() {
        return aliases.entrySet().stream()
                .filter(alias -> !alias.getValue().isEmpty() && copied.isEmpty())
                .flatMap(alias -> Stream.of(
                        alias.getKey(),
                        requireNonNullElse(
                                Names.writeIndex(
                                        alias.getKey(),
                                        List.copyOf(alias.getValue().values())),
                                alias.getKey())))
                // A deleted index may have taken a keyed write too.
                .filter(name ->
                        Names.isIndex(state, name) || Names.of(state, name).generation() > 0)
                .filter(name -> !known.isAliased(state, name))
                .distinct()
                .toList();
    }

    /** The names whose writes it sends to another index, or to another generation. */
    private Set<String> redirected() {
        Set<String> names = new TreeSet<>(deleted);
        aliases.forEach((name, targets) -> {
            if (!Objects.equals(
                    Names.writeIndex(name, Names.of(state, name).targets()),
                    Names.writeIndex(name, List.copyOf(targets.values())))) {
                names.add(name);
            }
        });
        return names;
    }

    /** The names that it gives to aliases, and that are neither index nor alias yet. */
    private Set<String> freeNames() {
        Set<String> free = new TreeSet<>(aliases.keySet());
        free.removeIf(name -> targets(name).isEmpty() || !isFree(name));
        return free;
    }

    private boolean isFree(String name) {
        return !Names.isAlias(state, name) && !Names.isIndex(state, name);
    }

    /**
     * Makes the command end this hold, and conflict if it has ended before.
     *
     * @param positions where each shard was when its writer heard of the hold
     */
    public void use(Holds.Hold hold, Map<Integer, Long> positions) {
        heldAt = new TreeMap<>(positions)
                .values().stream().mapToLong(Long::longValue).toArray();
        expected.put(hold.key(), hold.version());
        removals.add(hold.key());
    }

    /** One short line for the history, or none if it deletes no index and touches no alias. */
    public String summary() {
        List<String> acts = new ArrayList<>();
        if (!deleted.isEmpty()) {
            acts.add("deleted the " + (deleted.size() == 1 ? "index " : "indexes ") + few(deleted));
        }
        aliases.forEach((alias, targets) -> acts.add(
                targets.isEmpty()
                        ? "removed the alias " + alias
                        : "pointed the alias " + alias + " at " + few(targets.keySet())));
        return few(acts);
    }

    private static String few(Collection<String> all) {
        return all.stream().limit(LISTED).collect(joining(", "))
                + (all.size() > LISTED ? " and " + (all.size() - LISTED) + " more" : "");
    }

    private List<String> aliasesOf(String index) {
        return Stream.concat(
                        aliasesBefore(index).stream(),
                        aliases.keySet().stream().filter(alias -> targets(alias).containsKey(index)))
                .distinct()
                .toList();
    }

    /** The aliases that an index had before the change. */
    public Set<String> aliasesBefore(String index) {
        return aliasesByIndex.computeIfAbsent(index, first -> known.aliasesOf(state, index));
    }

    private boolean hasAlias(String index, String alias) {
        return aliases.containsKey(alias)
                ? targets(alias).containsKey(index)
                : aliasesBefore(index).contains(alias);
    }

    private void requireIndex(String index) {
        Names.settledScope(state, index);
        if (deleted.contains(index) || (!created.contains(index) && !Names.isIndex(state, index))) {
            throw Names.noSuchIndex(index);
        }
    }

    private Map<String, Names.Target> targets(String alias) {
        return aliases.computeIfAbsent(alias, name -> {
            Map<String, Names.Target> targets = new TreeMap<>();
            Names.of(state, name).targets().forEach(target -> targets.put(target.index(), target));
            return targets;
        });
    }

    /** @param dropper numbers the drops that the command calls for, whichever node sends them. Its time dates the change */
    public Command.Put command(ProducerId dropper) {
        Set<String> changed = new TreeSet<>(deleted);
        changed.addAll(aliases.keySet());
        Map<String, Integer> ended = new TreeMap<>();
        for (String name : changed) {
            List<Names.Target> targets =
                    List.copyOf(aliases.getOrDefault(name, Map.of()).values());
            Names.Name before = Names.of(state, name);
            boolean ends = deleted.contains(name)
                    || (targets.isEmpty() && !before.targets().isEmpty());
            if (ends) {
                Names.settledScope(state, name);
                writes.put(Names.CLEARING + name, Wire.encode(dropper));
                ended.put(name, before.generation());
            }
            if (!targets.isEmpty()) {
                checkAlias(name, targets);
            }
            String former = Names.writeIndex(name, before.targets());
            if (!Objects.equals(former, Names.writeIndex(name, targets))) {
                AliasHistory.moved(
                        state,
                        name,
                        former,
                        isFree(name),
                        copied.contains(name),
                        dropper.issuedMicros(),
                        changed.size(),
                        writes);
            } else if (ends) {
                AliasHistory.advance(state, writes);
            }
            if (ends || !targets.isEmpty()) {
                writes.put(
                        Names.NAMES + name, Wire.encode(new Names.Name(before.generation() + (ends ? 1 : 0), targets)));
            }
        }
        if (heldAt != null && !ended.isEmpty()) {
            writes.put(
                    Deletion.keyAfter(state),
                    Wire.encode(
                            new Deletion(ended, heldAt, state.format() < DropBounds.LEVEL ? null : dropper),
                            state.format()));
        }
        List<String> aliased = gettingOwnTerms();
        if (heldAt != null && !aliased.isEmpty()) {
            new TermChange(aliased, heldAt, ElapsedTime.millis(state)).addTo(state, writes, removals);
        }
        long newNames = writes.keySet().stream()
                .filter(key -> key.startsWith(Names.NAMES) && !state.values().containsKey(key))
                .count();
        if (state.values(Names.NAMES).size() + newNames > Names.MAX_NAMES) {
            throw Failure.invalid(Names.FULL);
        }
        // The holds of other requests, whose nodes may have gone, would keep writes to these names waiting.
        removals.addAll(Holds.keysOf(state, redirected()));
        Names.takeTurn(state, expected, writes);
        return new Command.Put(expected, writes, List.copyOf(removals));
    }

    private void checkAlias(String alias, List<Names.Target> targets) {
        if (!Names.isAlias(state, alias)) {
            Names.settledScope(state, alias);
        }
        if (targets.stream()
                        .filter(target -> Boolean.TRUE.equals(target.writable()))
                        .count()
                > 1) {
            throw Failure.invalid("alias [" + alias + "] has more than one write index");
        }
    }
}
