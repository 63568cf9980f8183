package dev.shardlog.documents.mapping;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Stored;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** The values under one prefix as they were last seen, so that a reader of many decodes only those that have changed. */
final class SeenValues {
    /** @param name the key without the prefix. A value that is absent is null */
    record Change(
            String name, @Nullable Stored before, @Nullable Stored after) {}

    private final String prefix;
    private final NavigableMap<String, Stored> seen = new TreeMap<>();

    SeenValues(String prefix) {
        this.prefix = prefix;
    }

    /** How this state differs from that of the last call, which may be older or newer. */
    List<Change> advanceTo(ClusterState state) {
        List<Change> changes = new ArrayList<>();
        Iterator<Map.Entry<String, Stored>> olds = seen.entrySet().iterator();
        Map.Entry<String, Stored> old = next(olds);
        for (Map.Entry<String, Stored> now : state.values(prefix).entrySet()) {
            for (; old != null && old.getKey().compareTo(now.getKey()) < 0; old = next(olds)) {
                changes.add(change(old.getKey(), old.getValue(), null));
            }
            Stored before = null;
            if (old != null && old.getKey().equals(now.getKey())) {
                before = old.getValue();
                old = next(olds);
            }
            if (!now.getValue().equals(before)) {
                changes.add(change(now.getKey(), before, now.getValue()));
            }
        }
        for (; old != null; old = next(olds)) {
            changes.add(change(old.getKey(), old.getValue(), null));
        }
        changes.forEach(change -> seen.compute(prefix + change.name(), (key, before) -> change.after()));
        return changes;
    }

    private Change change(String key, @Nullable Stored before, @Nullable Stored after) {
        return new Change(key.substring(prefix.length()), before, after);
    }

    private static Map.@Nullable Entry<String, Stored> next(Iterator<Map.Entry<String, Stored>> entries) {
        return entries.hasNext() ? entries.next() : null;
    }
}
