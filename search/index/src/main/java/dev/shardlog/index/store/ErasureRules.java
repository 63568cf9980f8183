package dev.shardlog.index.store;

import java.time.Duration;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Says which segment has to go for the sake of what has been deleted in it. One is <b>due</b> once it has held that for a period.
 *
 * <pre>
 * when due            it is merged by itself. If it is too wide, its live documents are indexed again instead
 * after a quarter     the same, if it waited for another copy's result, for the disk, or for merges to be wider again
 * after half a grace  those documents that find no room for their fields are set aside
 * after the grace     it is overdue, which health shows
 * </pre>
 *
 * The grace is a period, and five minutes at least. It is for the table's thread, unless a method says otherwise.
 */
final class ErasureRules {
    private static final Duration LEAST_GRACE = Duration.ofMinutes(5);

    private final MergeRules merges;
    private final long widestMerge;

    /** When the segment that has been due for longest became so. */
    private volatile @Nullable Long dueMillis;

    private volatile boolean hasWide;

    /** @param widestMerge the most fields that a merge may have when the heap is free */
    ErasureRules(MergeRules merges, long widestMerge) {
        this.merges = merges;
        this.widestMerge = widestMerge;
    }

    /** Notes which have become due. Call it before choosing, and whenever segments have gone. */
    void review(List<TableSegment> all, ErasureClock clock) {
        Long first = null;
        boolean wide = false;
        for (TableSegment segment : all) {
            if (!segment.isInstalled() || segment.liveCount == 0) {
                continue;
            }
            if (segment.dueMillis == null && segment.mayHoldDeleted() && clock.hasPassedSince(sinceMillisOf(segment))) {
                segment.dueMillis = clock.nowMillis();
            }
            if (segment.dueMillis != null) {
                first = first == null ? segment.dueMillis : Long.valueOf(Math.min(first, segment.dueMillis));
                wide |= merges.isTooWide(segment);
            }
        }
        dueMillis = first;
        hasWide = wide;
    }

    /** @param patient whether to give another copy a quarter of the period to bring the result */
    Optional<TableSegment> chooseToMerge(List<TableSegment> all, ErasureClock clock, boolean patient) {
        boolean waits = patient || merges.isBloated(all);
        return oldest(all, segment -> !merges.isTooWide(segment) && isDue(segment, clock, waits));
    }

    /** One that has been gone through waits before the next try, since what stayed there waits for something else. */
    Optional<TableSegment> chooseToIndexAgain(List<TableSegment> all, ErasureClock clock, boolean patient) {
        return oldest(
                all,
                segment -> merges.isTooWide(segment)
                        && isDue(segment, clock, patient || segment.stored.fields() <= widestMerge)
                        && (segment.sweptMillis == null || clock.dividedBy(8).hasPassedSince(segment.sweptMillis)));
    }

    private static Optional<TableSegment> oldest(List<TableSegment> all, Predicate<TableSegment> wanted) {
        return all.stream()
                .filter(TableSegment::isFree)
                .filter(wanted)
                .min(Comparator.comparingLong(ErasureRules::sinceMillisOf));
    }

    private static boolean isDue(TableSegment segment, ErasureClock clock, boolean waits) {
        return segment.dueMillis != null && (!waits || clock.dividedBy(4).hasPassedSince(segment.dueMillis));
    }

    private static long sinceMillisOf(TableSegment segment) {
        return segment.stored.sources().vintage().sinceMillis();
    }

    /** Whether it has to go even if its index then cannot be searched on this copy for a while. */
    static boolean isUrgent(TableSegment segment, ErasureClock clock) {
        return segment.dueMillis != null && graceOf(clock).dividedBy(2).hasPassedSince(segment.dueMillis);
    }

    /** As of the last {@link #review}. Any thread may call. */
    boolean isOverdue(ErasureClock clock) {
        Long since = dueMillis;
        return since != null && graceOf(clock).hasPassedSince(since);
    }

    /** Whether one that is due is too wide to merge, as of the last {@link #review}. Any thread may call. */
    boolean hasWide() {
        return hasWide;
    }

    private static ErasureClock graceOf(ErasureClock clock) {
        return new ErasureClock(clock.nowMillis(), Math.max(clock.periodMillis(), LEAST_GRACE.toMillis()));
    }
}
