package dev.shardlog.objectlog.catalog;

import dev.shardlog.loglet.Erasure;
import dev.shardlog.loglet.Fate;
import dev.shardlog.loglet.Registry;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.objectlog.format.Extents;
import dev.shardlog.objectlog.format.Extents.Extent;
import dev.shardlog.objectlog.format.Keys;
import dev.shardlog.objectlog.format.StoredObject;
import dev.shardlog.objectlog.format.Table;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Optional;
import java.util.Set;
import java.util.TreeMap;
import java.util.TreeSet;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What is known of one incarnation's shared objects and windows. It covers only what is neither dead nor packed, so it does not
 * grow with history. It may lack objects, and may name some that another service has deleted.
 */
public final class ObjectIndex {
    private final long incarnation;
    private final NavigableMap<Long, StoredObject> objects = new TreeMap<>();
    private final NavigableMap<Long, StoredObject> windows = new TreeMap<>();
    private final Map<SegmentId, Extents> segments = new LinkedHashMap<>();
    private final NavigableMap<String, Keys.Directory> directories = new TreeMap<>();
    private final NavigableMap<SegmentId, Long> endedAtNs = new TreeMap<>();

    /** When each of the segments was first seen here. */
    private final Map<SegmentId, Long> seenAtNs = new LinkedHashMap<>();

    private final NavigableSet<Long> garbage = new TreeSet<>();

    /** Directories and windows that may be deleted. Unlike shared objects, they need not wait for the watermark. */
    private final Set<String> spentKeys = new LinkedHashSet<>();

    /** The last shared objects that this service has deleted. */
    private final NavigableSet<Long> deleted = new TreeSet<>();

    private long highestSequence = -1;
    private long settled;
    private long runs;
    private boolean hasNewWindows;

    ObjectIndex(long incarnation) {
        this.incarnation = incarnation;
    }

    public long incarnation() {
        return incarnation;
    }

    boolean isEmpty() {
        return objects.isEmpty()
                && windows.isEmpty()
                && directories.isEmpty()
                && garbage.isEmpty()
                && spentKeys.isEmpty();
    }

    boolean knows(long sequence) {
        return isPresent(objects.get(sequence)) || garbage.contains(sequence);
    }

    boolean knowsWindow(long number) {
        return isPresent(windows.get(number)) || spentKeys.contains(Keys.window(incarnation, number));
    }

    private static boolean isPresent(@Nullable StoredObject object) {
        return object != null && !object.missing;
    }

    boolean knows(Keys.Directory directory) {
        return directories.containsKey(directory.key()) || spentKeys.contains(directory.key());
    }

    /** The highest that was ever added, or -1. */
    long highestSequence() {
        return highestSequence;
    }

    /** Every object below this sequence has been added, or will confirm nothing. Only the incarnation's own service knows; otherwise it is 0. */
    long settled() {
        return settled;
    }

    public void settleBelow(long sequence) {
        settled = sequence;
    }

    /** Those of every copy. */
    public long runs() {
        return runs;
    }

    public StoredObject add(Table table) {
        highestSequence = Math.max(highestSequence, table.sequence());
        if (table.runs().isEmpty()) {
            garbage.add(table.sequence());
            return new StoredObject(Keys.shared(incarnation, table.sequence()), table);
        }
        return file(table, objects, Keys.shared(incarnation, table.sequence()));
    }

    public StoredObject addWindow(Table table) {
        return file(table, windows, Keys.window(incarnation, table.sequence()));
    }

    private StoredObject file(Table table, Map<Long, StoredObject> ofItsKind, String key) {
        StoredObject object = ofItsKind.computeIfAbsent(table.sequence(), sequence -> new StoredObject(key, table));
        if (object.neededRuns == 0 || object.missing) {
            object.missing = false;
            runs -= object.neededRuns;
            Extents.file(table, object, segments);
            runs += object.neededRuns;
            if (!endedAtNs.isEmpty()) {
                table.runs().forEach(run -> endedAtNs.remove(run.segment()));
            }
        }
        return object;
    }

    public void add(Keys.Directory directory) {
        directories.put(directory.key(), directory);
    }

    public Extents extents(SegmentId segment) {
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
                        extents.beyondTail().map(run -> new Watermark.Span(segment, run.offset(), run.next())))
                .filter(span -> span.next() > 0);
    }

    /** The ended segments that still have runs here, and since when. All those runs start below the end. */
    public NavigableMap<SegmentId, Long> endedAtNs() {
        return Collections.unmodifiableNavigableMap(endedAtNs);
    }

    /** Gives up the runs that are dead or beyond an end. */
    public void prune(Registry registry, long nowNs) {
        for (SegmentId segment : List.copyOf(segments.keySet())) {
            seenAtNs.putIfAbsent(segment, nowNs);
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
        seenAtNs.keySet().retainAll(segments.keySet());
        for (Keys.Directory directory : List.copyOf(directories.values())) {
            if (objects.subMap(directory.first(), true, directory.last(), true).isEmpty()) {
                directories.remove(directory.key());
                spentKeys.add(directory.key());
            }
        }
    }

    /** A segment that has kept objects for longer than the other shards' data in them may live. */
    public Optional<SegmentId> overdue(Registry registry, Loop loop) {
        Duration deadline = Erasure.deadline(registry.retention());
        return seenAtNs.entrySet().stream()
                .takeWhile(seen -> loop.hasElapsed(seen.getValue(), deadline))
                .filter(seen -> loop.hasElapsed(
                        seen.getValue(),
                        deadline.plus(registry.heldBack(seen.getKey().shard()))))
                .map(Map.Entry::getKey)
                .findFirst();
    }

    /** Gives up runs that nobody will ever need from here again. */
    public void release(SegmentId segment, Predicate<Extent> unneeded) {
        extents(segment).removeIf(unneeded, this::released);
        if (extents(segment).isEmpty()) {
            segments.remove(segment);
            endedAtNs.remove(segment);
        }
    }

    /** Gives up the runs of shared objects, up to an offset, that a verified window holds too. */
    void releaseMerged(SegmentId segment, long upTo) {
        extents(segment)
                .removeReplaced(
                        (window, run) -> window.verified && !window.missing && run.next() <= upTo, this::released);
    }

    /**
     * Forgets a segment's runs in objects that are {@link StoredObject#missing}. An open segment's stay unless a window
     * holds them: they are lost, and still count for its tail.
     */
    public void forgetMissing(SegmentId segment) {
        if (endedAtNs.containsKey(segment)) {
            release(segment, extent -> extent.object().missing);
        } else {
            extents(segment).removeReplaced((window, run) -> run.object().missing, this::released);
        }
    }

    private void released(Extent extent) {
        StoredObject object = extent.object();
        runs--;
        if (--object.neededRuns > 0) {
            return;
        }
        (object.isWindow() ? windows : objects).remove(object.sequence);
        if (object.missing) {
            return;
        }
        if (object.isWindow()) {
            spentKeys.add(object.key);
        } else {
            garbage.add(object.sequence);
        }
    }

    /**
     * Takes the windows that a listing lacks as deleted by the incarnation's own service, and returns whether one is newly
     * {@link StoredObject#missing}. A later listing can undo that.
     */
    boolean noteUnlistedWindows(Set<Long> listed) {
        spentKeys.removeIf(key -> Keys.parseWindow(key).stream().anyMatch(number -> !listed.contains(number)));
        List<StoredObject> unlisted = windows.values().stream()
                .filter(window -> !window.missing && !listed.contains(window.sequence))
                .toList();
        unlisted.forEach(window -> window.missing = true);
        return !unlisted.isEmpty();
    }

    /** Notes that a window may replace shared objects. */
    public void verified(StoredObject window) {
        window.verified = true;
        hasNewWindows = true;
    }

    /** Whether one was verified since the last call. */
    public boolean takeNewWindows() {
        boolean had = hasNewWindows;
        hasNewWindows = false;
        return had;
    }

    /** The bytes of the segments that have been ended for so long, and are not packed yet. */
    public long unpackedBytes(Loop loop, Duration endedFor) {
        return endedAtNs.entrySet().stream()
                .filter(ended -> loop.hasElapsed(ended.getValue(), endedFor))
                .mapToLong(ended -> extents(ended.getKey()).bytes())
                .sum();
    }

    /** Keys that may be deleted. */
    public List<String> garbage(long watermark, int limit) {
        return Stream.concat(
                        garbage.headSet(watermark).stream().map(sequence -> Keys.shared(incarnation, sequence)),
                        spentKeys.stream())
                .limit(limit)
                .toList();
    }

    /** Whether some objects wait only for a higher watermark. */
    public boolean hasGarbageFrom(long watermark) {
        return garbage.ceiling(watermark) != null;
    }

    public void deleted(List<String> keys) {
        for (String key : keys) {
            spentKeys.remove(key);
            Keys.parseSequence(key).ifPresent(sequence -> {
                garbage.remove(sequence);
                deleted.add(sequence);
            });
        }
        if (!deleted.isEmpty()) {
            deleted.headSet(deleted.last() - Watermark.STRAGGLERS).clear();
        }
    }

    /** Whether this service has deleted a shared object that a search may still ask for. */
    boolean hasDeleted(long sequence) {
        return deleted.contains(sequence);
    }
}
