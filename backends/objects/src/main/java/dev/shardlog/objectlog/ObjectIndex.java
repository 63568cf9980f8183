package dev.shardlog.objectlog;

import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.Extents.Extent;
import java.util.Collection;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.NavigableMap;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;

/**
 * What is known of one incarnation's shared objects. It covers only what is neither dead nor packed, so it does not
 * grow with history. It may lack objects, and may name some that another service has deleted.
 */
final class ObjectIndex {
    private final long incarnation;
    private final NavigableMap<Long, StoredObject> objects = new TreeMap<>();
    private final NavigableMap<SegmentId, Extents> segments = new TreeMap<>();
    private final NavigableMap<String, Keys.Directory> directories = new TreeMap<>();
    private final NavigableMap<SegmentId, Long> endedAtNs = new TreeMap<>();
    private final Set<String> garbage = new LinkedHashSet<>();

    ObjectIndex(long incarnation) {
        this.incarnation = incarnation;
    }

    long incarnation() {
        return incarnation;
    }

    boolean isEmpty() {
        return objects.isEmpty() && directories.isEmpty() && garbage.isEmpty();
    }

    boolean knows(long sequence) {
        return objects.containsKey(sequence) || garbage.contains(Keys.shared(incarnation, sequence));
    }

    StoredObject add(Table table) {
        return objects.computeIfAbsent(table.sequence(), sequence -> {
            StoredObject object = new StoredObject(Keys.shared(incarnation, sequence), table);
            object.neededRuns = table.runs().size();
            Extents.file(table, object, segments);
            table.runs().forEach(run -> endedAtNs.remove(run.segment()));
            return object;
        });
    }

    void add(Keys.Directory directory) {
        directories.put(directory.key(), directory);
    }

    Extents extents(SegmentId segment) {
        Extents extents = segments.get(segment);
        return extents == null ? new Extents() : extents;
    }

    /** The ended segments that still have runs here, and since when. All those runs start below the end. */
    NavigableMap<SegmentId, Long> endedAtNs() {
        return Collections.unmodifiableNavigableMap(endedAtNs);
    }

    /** Gives up the runs that are dead or beyond an end. */
    void prune(Registry registry, long nowNs) {
        for (SegmentId segment : List.copyOf(segments.keySet())) {
            switch (registry.fate(segment)) {
                case Fate.Open open -> {}
                case Fate.Ended ended -> {
                    if (endedAtNs.putIfAbsent(segment, nowNs) == null) {
                        release(segment, extent -> extent.offset() >= ended.length());
                    }
                }
                case Fate.Dead dead -> release(segment, extent -> true);
            }
        }
        for (Keys.Directory directory : List.copyOf(directories.values())) {
            if (objects.subMap(directory.first(), true, directory.last(), true).isEmpty()) {
                directories.remove(directory.key());
                garbage.add(directory.key());
            }
        }
    }

    /** Gives up runs that nobody will ever need from shared objects again. */
    void release(SegmentId segment, Predicate<Extent> unneeded) {
        Extents extents = extents(segment);
        extents.removeIf(unneeded, extent -> {
            StoredObject object = extent.object();
            if (--object.neededRuns == 0) {
                objects.remove(object.sequence);
                garbage.add(object.key);
            }
        });
        dropIfEmpty(segment);
    }

    private void dropIfEmpty(SegmentId segment) {
        if (extents(segment).all().isEmpty()) {
            segments.remove(segment);
            endedAtNs.remove(segment);
        }
    }

    /** Forgets objects that the store no longer has. */
    void forget(Collection<StoredObject> missing) {
        Set<Long> gone = new HashSet<>();
        for (StoredObject object : missing) {
            if (objects.remove(object.sequence, object)) {
                gone.add(object.sequence);
            }
        }
        if (!gone.isEmpty()) {
            segments.values()
                    .forEach(extents ->
                            extents.removeIf(extent -> gone.contains(extent.object().sequence), extent -> {}));
            List.copyOf(segments.keySet()).forEach(this::dropIfEmpty);
        }
    }

    /** Keys that may be deleted. */
    List<String> garbage(int limit) {
        return garbage.stream().limit(limit).toList();
    }

    void deleted(List<String> keys) {
        keys.forEach(garbage::remove);
    }
}
