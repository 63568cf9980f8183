package dev.shardlog.index.store;

import dev.shardlog.index.sources.SourceFile;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;

/**
 * Chooses merges. Segments of like size are merged eight or more at a time, so a document is written again about three times
 * on its way to a segment of millions. Dead documents are left until they are a third of all. A merge writes at most a
 * quarter of what is live, since its inputs stay on the disk until it is installed. So the largest segments can only be merged a
 * few at a time, which is dear for what it gains. While documents die, that is left to reclaiming. See journal/merge-bytes.md.
 */
final class MergeRules {
    /** The share of their memory from which changed rows are indexed again. */
    static final double RELIEVED_FROM = 0.9;

    private static final double FOLDED_FROM = 0.7;
    private static final double LEAST_CHANGED = 0.25;

    private static final long MOST_BYTES = 5L << 30;
    /** Nested objects may take hardly any disk, and a search keeps an array of them. */
    private static final long MOST_CHILDREN = 1 << 25;

    private static final int LEAST_SEGMENTS = 8;
    private static final int MOST_SEGMENTS = 30;

    /** So many large segments are merged, a few at a time, even while documents die. */
    private static final int MANY_SEGMENTS = 2 * LEAST_SEGMENTS;

    private static final int SMALLER = 3;

    /** It leaves a worker for the smallest merges. */
    private static final int MOST_ALIKE = 3;

    /** Segments up to here count as equal: copying one costs less than having it. */
    private static final long TINY_BYTES = 1 << 20;

    /** How many times as large as the smallest of a merge its largest may be. */
    private static final int SPREAD = 5;

    private static final double MOST_DEAD = 0.33;

    /** With less dead, no reclaiming is in sight. */
    private static final double FEW_DEAD = 0.05;

    /** The size of the segments, in times their live documents, from which freeing the disk cannot wait. Merges that keep up stay below it. */
    private static final double BLOATED_FROM = 1.7;

    /** A merge takes some kilobytes for each field, however few documents its segments have. */
    private static final long EASY_FIELDS = 25_000;

    /** A merge keeps each document's place, key and mark until it ends. */
    static final long BYTES_PER_DOCUMENT = 32;

    /** So many take about as much heap in a merge as one field. */
    private static final long DOCUMENTS_FOR_A_FIELD = 96;

    private volatile long mostFields;
    private final long slackBytes;

    /**
     * @param mostFields how many fields the heap has room to merge
     * @param slackBytes so much disk is not worth any trouble
     */
    MergeRules(long mostFields, long slackBytes) {
        this.mostFields = mostFields;
        this.slackBytes = slackBytes;
    }

    long mostFields() {
        return mostFields;
    }

    void limitFields(long most) {
        mostFields = most;
    }

    /**
     * Segments of like size. Empty if none are due that would write at most so many bytes.
     *
     * @param running the bytes of each such merge that is under way
     */
    List<TableSegment> choose(List<TableSegment> all, List<Long> running, long mostBytes) {
        long room = roomAmong(all);
        List<TableSegment> chosen = ofLikeSize(
                mergeable(all)
                        .sorted(Comparator.comparingLong(TableSegment::liveBytes))
                        .toList(),
                room,
                bytesOf(all) >= (1 - FEW_DEAD) * installedBytesOf(all) ? LEAST_SEGMENTS : MANY_SEGMENTS);
        long bytes = bytesOf(chosen);
        return bytes <= mostBytes && mayRunBeside(running, chosen.size(), bytes, room) ? chosen : List.of();
    }

    /**
     * A merge that is far smaller than all the others may, so small segments never wait for a large merge. So may one of a
     * whole set of segments that has come meanwhile, within about the same disk: several workers invert faster than one merges.
     */
    static boolean mayRunBeside(List<Long> running, int segments, long bytes, long roomBytes) {
        return running.stream().allMatch(other -> bytes <= other / SMALLER)
                || (segments >= LEAST_SEGMENTS
                        && running.size() < MOST_ALIKE
                        && bytes + running.stream().mapToLong(other -> other).sum() <= roomBytes + roomBytes / SMALLER);
    }

    /** The segments with the most dead documents, that write at most so many bytes. Empty unless too much is dead. */
    List<TableSegment> chooseToReclaim(List<TableSegment> all, long mostBytes) {
        if (bytesOf(all) >= (1 - MOST_DEAD) * installedBytesOf(all)) {
            return List.of();
        }
        List<TableSegment> byDead = mergeable(all)
                .filter(segment -> segment.liveCount < (1 - MOST_DEAD) * segment.stored.documents())
                .filter(segment -> segment.liveBytes() <= mostBytes)
                .sorted(Comparator.comparingDouble(segment -> (double) segment.liveCount / segment.stored.documents()))
                .toList();
        return asManyAsFit(byDead, Math.min(mostBytes, roomAmong(all)));
    }

    boolean isBloated(List<TableSegment> all) {
        return installedBytesOf(all) > BLOATED_FROM * bytesOf(all) + slackBytes;
    }

    /** The same, with the segments that are being installed. */
    boolean isBloatedUntilInstalled(List<TableSegment> all) {
        return all.stream().mapToLong(segment -> segment.stored.bytes()).sum()
                > BLOATED_FROM * bytesOf(all) + slackBytes;
    }

    /** A merge's result and its inputs do not count twice. */
    private static long installedBytesOf(List<TableSegment> all) {
        return all.stream()
                .filter(TableSegment::isInstalled)
                .mapToLong(segment -> segment.stored.bytes())
                .sum();
    }

    private long roomAmong(List<TableSegment> all) {
        return Math.max(Math.max(slackBytes, 2 * TINY_BYTES), bytesOf(all) / 4);
    }

    private Stream<TableSegment> mergeable(List<TableSegment> all) {
        return all.stream().filter(segment -> segment.isFree() && !isTooWide(segment));
    }

    boolean isTooWide(TableSegment segment) {
        return segment.stored.fields() > mostFields;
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
        return mergeable(all)
                .filter(segment -> segment.changed.count() > LEAST_CHANGED * segment.liveCount)
                .max(Comparator.comparingLong(segment -> segment.changed.bytes()))
                .stream()
                .toList();
    }

    /** A segment to write again for the sake of its loaded columns, or none. */
    List<TableSegment> chooseToUnload(List<TableSegment> all) {
        return all.stream()
                .max(Comparator.comparingLong(
                        segment -> segment.stored.columns().loadedBytes()))
                .map(fullest -> mergeable(List.of(fullest)).toList())
                .orElse(List.of());
    }

    /** @param leastIfLarge how many have to be alike if a whole set of them would write more than {@code mostBytes} */
    private List<TableSegment> ofLikeSize(List<TableSegment> bySize, long mostBytes, int leastIfLarge) {
        for (int first = 0; first + LEAST_SEGMENTS <= bySize.size(); first++) {
            long limit = Math.max(TINY_BYTES, SPREAD * bySize.get(first).liveBytes());
            boolean large = bytesOf(bySize.subList(first, first + LEAST_SEGMENTS)) > mostBytes;
            int last = first + (large ? leastIfLarge : LEAST_SEGMENTS) - 1;
            if (last < bySize.size() && bySize.get(last).liveBytes() <= limit) {
                List<TableSegment> chosen = asManyAsFit(
                        bySize.stream()
                                .skip(first)
                                .filter(segment -> segment.liveBytes() <= limit)
                                .toList(),
                        mostBytes);
                if (chosen.size() > 1) {
                    return chosen;
                }
            }
        }
        return List.of();
    }

    private List<TableSegment> asManyAsFit(List<TableSegment> wanted, long mostBytes) {
        List<TableSegment> chosen = new ArrayList<>();
        long fields = 0;
        for (TableSegment next : wanted) {
            long room = chosen.size() < 2 ? mostFields : Math.min(EASY_FIELDS, mostFields);
            if (chosen.isEmpty()
                    || (chosen.size() < MOST_SEGMENTS
                            && fields + next.stored.fields() <= room
                            && bytesOf(chosen) + next.liveBytes() <= mostBytes
                            && hasRoom(chosen, next, mostFields))) {
                chosen.add(next);
                fields += next.stored.fields();
            }
        }
        return chosen;
    }

    /** Whether one segment can hold them all, and the heap of so many fields has room to write their documents. */
    static boolean hasRoom(List<TableSegment> chosen, TableSegment next, long mostFields) {
        return bytesOf(chosen) + next.liveBytes() <= MOST_BYTES
                && chosen.stream().mapToLong(segment -> segment.liveCount).sum() + next.liveCount
                        <= Math.min(
                                SourceFile.MOST_DOCUMENTS,
                                Math.min(mostFields, Integer.MAX_VALUE) * DOCUMENTS_FOR_A_FIELD)
                && chosen.stream()
                                        .mapToLong(segment -> segment.stored.children())
                                        .sum()
                                + next.stored.children()
                        <= MOST_CHILDREN;
    }

    static long bytesOf(List<TableSegment> segments) {
        return segments.stream().mapToLong(TableSegment::liveBytes).sum();
    }
}
