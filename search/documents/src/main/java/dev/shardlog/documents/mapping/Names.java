package dev.shardlog.documents.mapping;

import static java.util.Objects.requireNonNullElse;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Stored;
import dev.shardlog.cluster.ValueKey;
import dev.shardlog.protocol.Op;
import dev.shardlog.protocol.WriteRules;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Wire;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;
import org.jspecify.annotations.Nullable;

/**
 * What each name stands for. A name goes through <em>generations</em>, in each of which it is at most one thing: an
 * index or an alias. Deleting that thing starts the next. A write names no generation. It belongs to the one that the
 * last {@link Op#DROP} before it in its own shard began, so every replica agrees, however late it reads the write.
 *
 * <pre>
 * names/NAME       a {@link Name}, kept for good
 * clearing/NAME    the producer of the drops, while some shard may still lack the one that began this generation
 * retired/SCOPE    a {@link Retirement}, while the mapping of a deleted index is kept
 * names-turn       empty; rewritten with each change to those, so that changes take turns
 * </pre>
 */
public final class Names {
    /** Deleted names count too. If the count could fall, replicas could disagree on whether an index had room. */
    public static final int MAX_NAMES = 50_000;

    static final String FULL =
            "the cluster has used " + MAX_NAMES + " names of indexes and aliases, which is the limit";
    static final String NAMES = ValueKey.NAMES.text();
    public static final String CLEARING = ValueKey.CLEARING.text();
    public static final String RETIRED = ValueKey.RETIRED.text();
    private static final String TURN = ValueKey.NAMES_TURN.text();

    /** What nearly every name is. Each request looks its name up several times, so this one is not decoded. */
    private static final Name PLAIN = new Name(0, List.of());

    private static final byte[] PLAIN_BYTES = Wire.encode(PLAIN);

    /** @param targets empty unless it is an alias */
    public record Name(int generation, List<Target> targets) {}

    /** @param writable {@code is_write_index}, if that was given */
    public record Target(String index, @Nullable Boolean writable) {}

    private static final int MOST_IN_LIST = 4096;

    /** Each is tried on every name. */
    private static final int MOST_PATTERNS = 128;

    private Names() {}

    /** What the documents and fields of one generation are kept under. No name holds a {@code #}. */
    public static String scope(String name, int generation) {
        return generation == 0 ? name : name + '#' + generation;
    }

    public static String nameOf(String scope) {
        int mark = scope.indexOf('#');
        return mark < 0 ? scope : scope.substring(0, mark);
    }

    public static int generationOf(String scope) {
        int mark = scope.indexOf('#');
        return mark < 0 ? 0 : Integer.parseInt(scope.substring(mark + 1));
    }

    public static Name of(ClusterState state, String name) {
        return decode(state.values().get(NAMES + name));
    }

    static Name decode(@Nullable Stored stored) {
        return stored == null || Arrays.equals(stored.bytes(), PLAIN_BYTES)
                ? PLAIN
                : Wire.decode(stored.bytes(), Name.class);
    }

    public static boolean isAlias(ClusterState state, String name) {
        return !of(state, name).targets().isEmpty();
    }

    /** Whether its present generation has an index, which writes can make while the last one is still being deleted. */
    public static boolean isIndex(ClusterState state, String name) {
        return state.values().containsKey(Mappings.INDEXES + presentScope(state, name));
    }

    public static boolean isClearing(ClusterState state, String name) {
        return state.values().containsKey(CLEARING + name);
    }

    /** Until every shard has the drop, a name's index is neither there nor gone, so callers have to wait. */
    static String settledScope(ClusterState state, String name) {
        if (isClearing(state, name)) {
            throw Failure.retryable("[" + name + "] is being deleted");
        }
        return presentScope(state, name);
    }

    public static String presentScope(ClusterState state, String name) {
        return scope(name, of(state, name).generation());
    }

    /** Why a scope that has no index can never get one, or null if it can. No later state takes a reason back. */
    public static @Nullable String whyNeverCreated(ClusterState state, String scope) {
        String name = nameOf(scope);
        Name known = of(state, name);
        if (generationOf(scope) < known.generation()) {
            return "[" + name + "] has been deleted";
        }
        if (generationOf(scope) == known.generation() && !known.targets().isEmpty()) {
            return "[" + name + "] is an alias, and this write needs an index";
        }
        boolean full =
                !state.values().containsKey(NAMES + name) && state.values(NAMES).size() >= MAX_NAMES;
        return full ? FULL : null;
    }

    /** Adds to a command what creating an index needs. */
    static void register(ClusterState state, String scope, Map<String, Long> expected, Map<String, byte[]> writes) {
        String refusal = whyNeverCreated(state, scope);
        if (refusal != null) {
            throw Failure.invalid(refusal);
        }
        takeTurn(state, expected, writes);
        writes.put(NAMES + nameOf(scope), Wire.encode(of(state, nameOf(scope))));
    }

    static void takeTurn(ClusterState state, Map<String, Long> expected, Map<String, byte[]> writes) {
        expected.put(TURN, state.versionOf(TURN));
        writes.put(TURN, new byte[0]);
    }

    /** The index behind an alias, or else the name itself. */
    public static String onlyIndex(ClusterState state, String name) {
        List<String> indexes = behind(state, name);
        if (indexes.size() > 1) {
            throw Failure.invalid(
                    "alias [" + name + "] stands for the indexes " + indexes + ", and this request needs one");
        }
        return indexes.getFirst();
    }

    /** The index that takes an alias's writes, if any does. A name with no targets takes its own. */
    public static @Nullable String writeIndex(String name, List<Target> targets) {
        for (Target target : targets) {
            if (requireNonNullElse(target.writable(), targets.size() == 1)) {
                return target.index();
            }
        }
        return targets.isEmpty() ? name : null;
    }

    private static List<String> behind(ClusterState state, String name) {
        List<Target> targets = of(state, name).targets();
        return targets.isEmpty()
                ? List.of(name)
                : targets.stream().map(Target::index).toList();
    }

    /** A plain name that is no alias is returned whether or not it exists. */
    public static NavigableSet<String> indexes(ClusterState state, String expression) {
        NavigableSet<String> indexes = new TreeSet<>();
        List<String> patterns = new ArrayList<>();
        for (String part : new LinkedHashSet<>(parts(expression))) {
            if (part.contains("*")) {
                patterns.add(part);
            } else {
                indexes.addAll(behind(state, part));
            }
        }
        for (String name : patterns.isEmpty() ? List.<String>of() : allFor(state, patterns)) {
            if (patterns.stream().anyMatch(pattern -> matches(pattern, name))
                    && (isIndex(state, name) || isAlias(state, name))) {
                indexes.addAll(behind(state, name));
            }
        }
        return indexes;
    }

    /** The names and patterns of a list, checked. */
    public static List<String> parts(String expression) {
        List<String> parts = List.of((expression.equals("_all") ? "*" : expression).split(",", MOST_IN_LIST + 1));
        checkLength(parts);
        parts.forEach(part -> WriteRules.checkIndex(part.replace('*', 'x')));
        return parts;
    }

    public static void checkLength(List<String> parts) {
        if (parts.size() > MOST_IN_LIST
                || parts.stream().filter(part -> part.contains("*")).count() > MOST_PATTERNS) {
            throw Failure.invalid("a list of indexes may have at most " + MOST_IN_LIST + " names, of which "
                    + MOST_PATTERNS + " may be patterns");
        }
    }

    /** Every name, for trying these patterns on. It refuses if that would take long. */
    public static List<String> allFor(ClusterState state, List<String> patterns) {
        List<String> all = all(state);
        new PatternBudget().spend(patterns.size(), all.size());
        return all;
    }

    /** Refuses the lists of one request if together they would take long. Each may try one pattern, as a search of all indexes does. */
    public static void checkTogether(ClusterState state, List<String> expressions) {
        long patterns = expressions.stream()
                .mapToLong(expression -> Math.clamp(patternsIn(expression) - 1, 0, MOST_PATTERNS))
                .sum();
        if (patterns > 0) {
            new PatternBudget().spend(patterns, state.values(NAMES).size());
        }
    }

    /** How often a list's patterns have to be tried on a name. */
    public static long tries(ClusterState state, String expression) {
        long patterns = patternsIn(expression);
        return patterns == 0 ? 0 : patterns * state.values(NAMES).size();
    }

    private static long patternsIn(String expression) {
        if (expression.indexOf('*') < 0) {
            return expression.equals("_all") ? 1 : 0;
        }
        return Arrays.stream(expression.split(",", MOST_IN_LIST + 1))
                .filter(part -> part.contains("*"))
                .count();
    }

    /** The names that have an index, in order. It takes no time for aliases. */
    static List<String> allIndexes(ClusterState state) {
        return state.values(Mappings.INDEXES).keySet().stream()
                .map(key -> nameOf(key.substring(Mappings.INDEXES.length())))
                .filter(name -> isIndex(state, name))
                .sorted()
                .distinct()
                .toList();
    }

    /** Every name that has ever been used. */
    public static List<String> all(ClusterState state) {
        return state.values(NAMES).keySet().stream()
                .map(key -> key.substring(NAMES.length()))
                .toList();
    }

    /** A star stands for any run of characters. */
    public static boolean matches(String pattern, String text) {
        int star = pattern.indexOf('*');
        if (star < 0 || !text.regionMatches(0, pattern, 0, star)) {
            return pattern.equals(text);
        }
        // It is tried on many names, so it cuts out only the pieces that it reaches.
        int at = star;
        for (int next = pattern.indexOf('*', star + 1); next >= 0; star = next, next = pattern.indexOf('*', star + 1)) {
            at = next == star + 1 ? at : text.indexOf(pattern.substring(star + 1, next), at);
            if (at < 0) {
                return false;
            }
            at += next - star - 1;
        }
        int last = pattern.length() - star - 1;
        return text.length() - last >= at && text.regionMatches(text.length() - last, pattern, star + 1, last);
    }

    public static Failure noSuchIndex(String name) {
        return new Failure(Failure.Kind.NOT_FOUND, "no such index [" + name + "]").as("index_not_found_exception");
    }
}
