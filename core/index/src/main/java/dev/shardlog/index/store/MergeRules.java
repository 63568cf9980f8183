package dev.shardlog.index.store;

import dev.shardlog.index.sources.SourceFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/**
 * Chooses merges. Segments of like size are merged eight or more at a time, so a document is written again about three times
 * on its way to a segment of millions. Dead documents are left until they are a third of all.
 */
final class MergeRules {
    /** The share of their memory from which changed rows are indexed again. */
    static final double RELIEVED_FROM = 0.9;

    private static final double FOLDED_FROM = 0.7;
    private static final double LEAST_CHANGED = 0.25;

    private static final long MOST_BYTES = 5L << 30;
    private static final int LEAST_SEGMENTS = 8;
    private static final int MOST_SEGMENTS = 30;

    /** Segments up to here count as equal: copying one costs less than having it. */
    private static final long TINY_BYTES = 1 << 20;

    /** How many times as large as the smallest of a merge its largest may be. */
    private static final int SPREAD = 5;

    private static final double MOST_DEAD = 0.33;

    /** A merge takes some kilobytes for each field, however few documents its segments have. */
    private static final long EASY_FIELDS = 25_000;

    private final long mostFields;

    /** @param mostFields how many fields the heap has room to merge */
    MergeRules(long mostFields) {
        this.mostFields = mostFields;
    }

    /** Empty if none is due that would write at most so many bytes. */
    List<TableSegment> choose(List<TableSegment> all, long mostBytes) {
        List<TableSegment> free = all.stream()
                .filter(segment -> segment.isFree() && segment.stored.fields() <= mostFields)
                .sorted(Comparator.comparingLong(TableSegment::liveBytes))
                .toList();
        List<TableSegment> chosen = ofLikeSize(free);
        if (chosen.isEmpty()) {
            chosen = mostlyDead(free);
        }
        return bytesOf(chosen) <= mostBytes ? chosen : List.of();
    }

    /**
     * A segment to write again for the sake of its changed rows, or none. That costs a document a fifth of what indexing it
     * does, but takes long, so it starts early, and only if the rows would not fit if all the documents changed.
     */
    List<TableSegment> chooseToFold(List<TableSegment> all, long mostChangedBytes) {
        double bytes =
                all.stream().mapToLong(segment -> segment.changed.bytes()).sum();
        long changed =
                all.stream().mapToLong(segment -> segment.changed.count()).sum();
        long live = all.stream().mapToLong(segment -> segment.liveCount).sum();
        if (bytes < FOLDED_FROM * mostChangedBytes || bytes / changed * live < RELIEVED_FROM * mostChangedBytes) {
            return List.of();
        }
        return all.stream()
                .filter(segment -> segment.isFree() && segment.stored.fields() <= mostFields)
                .filter(segment -> segment.changed.count() > LEAST_CHANGED * segment.liveCount)
                .max(Comparator.comparingLong(segment -> segment.changed.bytes()))
                .stream()
                .toList();
    }

    private List<TableSegment> ofLikeSize(List<TableSegment> bySize) {
        for (int first = 0; first + LEAST_SEGMENTS <= bySize.size(); first++) {
            long limit = Math.max(TINY_BYTES, SPREAD * bySize.get(first).liveBytes());
            if (bySize.get(first + LEAST_SEGMENTS - 1).liveBytes() <= limit) {
                List<TableSegment> chosen = asManyAsFit(bySize.stream()
                        .skip(first)
                        .filter(segment -> segment.liveBytes() <= limit)
                        .toList());
                if (chosen.size() > 1) {
                    return chosen;
                }
            }
        }
        return List.of();
    }

    private List<TableSegment> mostlyDead(List<TableSegment> bySize) {
        long bytes =
                bySize.stream().mapToLong(segment -> segment.stored.bytes()).sum();
        if (bytes - bytesOf(bySize) <= MOST_DEAD * bytes) {
            return List.of();
        }
        List<TableSegment> byDead = bySize.stream()
                .filter(segment -> segment.liveCount < (1 - MOST_DEAD) * segment.stored.documents())
                .sorted(Comparator.comparingDouble(segment -> (double) segment.liveCount / segment.stored.documents()))
                .toList();
        return asManyAsFit(byDead);
    }

    private List<TableSegment> asManyAsFit(List<TableSegment> wanted) {
        List<TableSegment> chosen = new ArrayList<>();
        long fields = 0;
        for (TableSegment next : wanted) {
            long room = chosen.size() < 2 ? mostFields : Math.min(EASY_FIELDS, mostFields);
            if (chosen.isEmpty()
                    || (chosen.size() < MOST_SEGMENTS
                            && fields + next.stored.fields() <= room
                            && hasRoom(chosen, next))) {
                chosen.add(next);
                fields += next.stored.fields();
            }
        }
        return chosen;
    }

    /** Whether one segment can hold them all. */
    static boolean hasRoom(List<TableSegment> chosen, TableSegment next) {
        return bytesOf(chosen) + next.liveBytes() <= MOST_BYTES
                && chosen.stream().mapToLong(segment -> segment.liveCount).sum() + next.liveCount
                        <= SourceFile.MOST_DOCUMENTS;
    }

    static long bytesOf(List<TableSegment> segments) {
        return segments.stream().mapToLong(TableSegment::liveBytes).sum();
    }
}
