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
import java.util.NavigableSet;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;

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
    private final NavigableSet<Long> garbage = new TreeSet<>();
    private final Set<String> emptyDirectories = new LinkedHashSet<>();
    private long highestSequence = -1;

    ObjectIndex(long incarnation) {
        this.incarnation = incarnation;
    }

    long incarnation() {
        return incarnation;
    }

    boolean isEmpty() {
        return objects.isEmpty() && directories.isEmpty() && garbage.isEmpty() && emptyDirectories.isEmpty();
    }

    boolean knows(long sequence) {
        return objects.containsKey(sequence) || garbage.contains(sequence);
    }

    boolean knows(Keys.Directory directory) {
        return directories.containsKey(directory.key()) || emptyDirectories.contains(directory.key());
    }

    /** The highest that was ever added, or -1. */
    long highestSequence() {
        return highestSequence;
    }

    StoredObject add(Table table) {
        highestSequence = Math.max(highestSequence, table.sequence());
        if (table.runs().isEmpty()) {
            garbage.add(table.sequence());
            return new StoredObject(Keys.shared(incarnation, table.sequence()), table);
        }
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

    /** The segments that have runs here. */
    Set<SegmentId> segments() {
        return Collections.unmodifiableSet(segments.keySet());
    }

    Stream<Watermark.Span> spans(SegmentId segment) {
        Extents extents = extents(segment);
        return Stream.concat(
                        Stream.of(new Watermark.Span(segment, 0, extents.tail())),
                        extents.beyondTail().stream().map(run -> new Watermark.Span(segment, run.offset(), run.next())))
                .filter(span -> span.next() > 0);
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
                emptyDirectories.add(directory.key());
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
                garbage.add(object.sequence);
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

    /** Forgets objects that the store no longer has. Those of open segments are lost, and still count for their tails. */
    void forget(Collection<StoredObject> missing) {
        if (missing.isEmpty()) {
            return;
        }
        Set<StoredObject> gone = new HashSet<>(missing);
        segments.forEach((segment, extents) -> {
            if (!endedAtNs.containsKey(segment)) {
                extents.all().forEach(extent -> gone.remove(extent.object()));
            }
        });
        gone.forEach(object -> objects.remove(object.sequence, object));
        segments.values().forEach(extents -> extents.removeIf(extent -> gone.contains(extent.object()), extent -> {}));
        List.copyOf(segments.keySet()).forEach(this::dropIfEmpty);
    }

    /** Keys that may be deleted. */
    List<String> garbage(long watermark, int limit) {
        return Stream.concat(
                        garbage.headSet(watermark).stream().map(sequence -> Keys.shared(incarnation, sequence)),
                        emptyDirectories.stream())
                .limit(limit)
                .toList();
    }

    /** Whether some objects wait only for a higher watermark. */
    boolean hasGarbageFrom(long watermark) {
        return garbage.ceiling(watermark) != null;
    }

    void deleted(List<String> keys) {
        keys.forEach(
                key -> Keys.parseSequence(key).ifPresentOrElse(garbage::remove, () -> emptyDirectories.remove(key)));
    }
}
