package dev.shardlog.cluster;

import com.fasterxml.jackson.annotation.JsonInclude;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The rows of a {@link ClusterState} that differ from those of an earlier one. A null part has not changed. Rows are
 * stored, so their names and fields are a file format.
 */
@JsonInclude(JsonInclude.Include.NON_NULL)
public record Rows(
        @Nullable Settings settings,
        ClusterState.@Nullable Order order,
        @Nullable Layout layout,
        @Nullable List<Plan> plans,
        @Nullable List<HistoryEvent> history,
        @Nullable Table<String, BackendSpec> backends,
        @Nullable Table<String, Member> members,
        @Nullable Table<String, Subscription> consumers,
        @Nullable Table<String, Stored> values,
        @Nullable Table<Long, Boolean> fences,
        @Nullable ShardRows shards) {
    /** The changes to one map. */
    public record Table<K extends Comparable<K>, V>(Map<K, V> written, List<K> removed) {
        @SuppressWarnings("ReferenceEquality") // States share what has not changed.
        static <K extends Comparable<K>, V> @Nullable Table<K, V> between(
                NavigableMap<K, V> before, NavigableMap<K, V> after) {
            if (before == after) {
                return null;
            }
            Map<K, V> written = new TreeMap<>();
            List<K> removed = new ArrayList<>();
            Iterator<Map.Entry<K, V>> olds = before.entrySet().iterator();
            Map.Entry<K, V> old = olds.hasNext() ? olds.next() : null;
            for (Map.Entry<K, V> row : after.entrySet()) {
                K key = row.getKey();
                V was = null;
                while (was == null
                        && old != null
                        && (old.getKey() == key || old.getKey().compareTo(key) <= 0)) {
                    if (old.getKey().equals(key)) {
                        was = old.getValue();
                    } else {
                        removed.add(old.getKey());
                    }
                    old = olds.hasNext() ? olds.next() : null;
                }
                if (!Objects.equals(row.getValue(), was)) {
                    written.put(key, row.getValue());
                }
            }
            for (; old != null; old = olds.hasNext() ? olds.next() : null) {
                removed.add(old.getKey());
            }
            return new Table<>(written, removed);
        }

        NavigableMap<K, V> applyTo(NavigableMap<K, V> before, String name, Checksum checksum) {
            NavigableMap<K, V> after = new TreeMap<>(before);
            removed.forEach(key -> checksum.replace(name, key, after.remove(key), null));
            written.forEach((key, value) -> checksum.replace(name, key, after.put(key, value), value));
            return Collections.unmodifiableNavigableMap(after);
        }
    }

    public static Rows between(ClusterState before, ClusterState after) {
        return new Rows(
                ifChanged(before.settings(), after.settings()),
                ifChanged(before.order(), after.order()),
                ifChanged(before.layout(), after.layout()),
                ifChanged(before.plans(), after.plans()),
                ifChanged(before.history(), after.history()),
                Table.between(before.backends(), after.backends()),
                Table.between(before.members(), after.members()),
                Table.between(before.consumers(), after.consumers()),
                Table.between(before.values(), after.values()),
                before.fences().equals(after.fences())
                        ? null
                        : Table.between(asMap(before.fences()), asMap(after.fences())),
                ShardRows.between(before.shards(), after.shards()));
    }

    boolean isEmpty() {
        return Stream.of(settings, order, layout, plans, history, shards).allMatch(Objects::isNull)
                && Stream.of(backends, members, consumers, values, fences)
                        .allMatch(table -> table == null
                                || (table.written().isEmpty() && table.removed().isEmpty()));
    }

    public CheckedState applyTo(CheckedState checked, long version, int format) {
        ClusterState before = checked.state();
        Checksum sum = new Checksum(checked.checksum());
        ClusterState blank = ClusterState.UNCREATED;
        int count = (settings == null ? before.settings() : settings).shards();
        ClusterState after = new ClusterState(
                version,
                format,
                replace("settings", blank.settings(), before.settings(), settings, sum),
                backends == null ? before.backends() : backends.applyTo(before.backends(), "backends", sum),
                members == null ? before.members() : members.applyTo(before.members(), "members", sum),
                shards == null ? before.shards() : shards.applyTo(before.shards(), count, sum),
                replace("layout", blank.layout(), before.layout(), layout, sum),
                replace("order", blank.order(), before.order(), order, sum),
                consumers == null ? before.consumers() : consumers.applyTo(before.consumers(), "consumers", sum),
                fences == null ? before.fences() : applyTo(before.fences(), fences, sum),
                values == null ? before.values() : values.applyTo(before.values(), "values", sum),
                replace("plans", blank.plans(), before.plans(), plans, sum),
                replace("history", blank.history(), before.history(), history, sum));
        return new CheckedState(after, sum.sum());
    }

    static <T> @Nullable T ifChanged(T before, T after) {
        return before.equals(after) ? null : after;
    }

    /** A blank part counts as absent, so that a state's checksum does not depend on what a release takes as blank. */
    private static <T> T replace(String name, T blank, T before, @Nullable T after, Checksum sum) {
        if (after == null) {
            return before;
        }
        sum.replace(name, "", ifChanged(blank, before), ifChanged(blank, after));
        return after;
    }

    private static NavigableMap<Long, Boolean> asMap(Set<Long> fences) {
        NavigableMap<Long, Boolean> map = new TreeMap<>();
        fences.forEach(fence -> map.put(fence, true));
        return map;
    }

    private static NavigableSet<Long> applyTo(Set<Long> before, Table<Long, Boolean> fences, Checksum sum) {
        return Collections.unmodifiableNavigableSet(
                new TreeSet<>(fences.applyTo(asMap(before), "fences", sum).navigableKeySet()));
    }
}
