package dev.shardlog.writer.pacing;

import dev.shardlog.reader.AskProgress.Progress;
import java.time.Duration;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Decides from its replicas' progress whether a shard takes more writes now. It has no limit until they lag, and none again
 * once feeds have stayed within it for a while. It follows the median copy, which of two is the faster, so one slow copy slows nobody.
 */
public final class ShardPace {
    /** Gets and changes of numbers wait for the applying. */
    private static final Duration APPLY_TOLERATED = Duration.ofMillis(1500);

    private static final Duration APPLY_TARGET = Duration.ofMillis(600);

    /** A window also covers the time until the next report, up to this. Otherwise replicas on a busy machine would run dry. */
    private static final long LONGEST_GAP_NS = Duration.ofMillis(400).toNanos();

    private static final Duration SEARCH_TOLERATED = Duration.ofSeconds(3);
    private static final Duration SEARCH_TARGET = Duration.ofMillis(2500);
    private static final long CALM_NS = Duration.ofSeconds(5).toNanos();

    /** Once all is searchable, this calm is enough. A feed that was turned away has come back long before. */
    private static final long CALM_WHEN_IDLE_NS = Duration.ofMillis(500).toNanos();

    private static final long FEED_RETURNS_NS = Duration.ofSeconds(2).toNanos();

    /** A backlog that would take this long need not grow old to count. The log can be 30 times as fast as its replicas. */
    private static final Duration FLOOD = Duration.ofSeconds(3);

    private static final long LEAST_FLOOD_WRITES = 200;
    private static final long FLOOD_PROOF_NS = Duration.ofMillis(100).toNanos();

    /** A copy that is silent, starved or stuck for this long has a fault, which slower feeds would not mend. */
    private static final long SILENT_NS = Duration.ofMillis(1200).toNanos();

    private static final long STARVED_NS = Duration.ofMillis(800).toNanos();
    private static final long STUCK_NS = Duration.ofSeconds(10).toNanos();

    /** Small changes may pass the limit by this share of the replicas' speed. */
    private static final double RESERVE_SHARE = 0.25;

    private static final double LEAST_RESERVE_PER_SECOND = 20;

    /** @param gapNs between its last two reports */
    private record Copy(Progress progress, long heardNs, long gapNs, long movedNs, long fedNs) {}

    private record Windows(BacklogWindow applied, BacklogWindow searchable) {}

    private final Map<String, Copy> copies = new LinkedHashMap<>();

    /** Null until a copy has reported. */
    private @Nullable Windows windows;

    private boolean hasGuide;
    private boolean hasTextBacklog;
    private boolean isShortOfRoom;
    private boolean lostCopy;
    private long mostTail = Long.MAX_VALUE;
    private boolean swamped;
    private long swampedNs;
    private boolean limited;
    private long neededLimitNs;
    private long feedExpectedUntilNs = Long.MIN_VALUE;
    private long updatedNs;
    private double reserve;

    /** @param tail the end of the shard's released writes when the indexer was asked */
    void hear(String indexer, Progress progress, long tail, long nowNs) {
        Copy last = copies.getOrDefault(indexer, new Copy(progress, nowNs, 0, nowNs, nowNs));
        boolean applies = progress.applied() != last.progress().applied();
        boolean moved =
                applies || progress.searchable() != last.progress().searchable() || progress.searchable() >= tail;
        boolean fed = applies || progress.busy() || progress.applied() >= tail;
        copies.put(
                indexer,
                new Copy(
                        progress,
                        nowNs,
                        nowNs - last.heardNs(),
                        moved ? nowNs : last.movedNs(),
                        fed ? nowNs : last.fedNs()));
    }

    /** Whether there is nothing to ask the replicas until the shard gets another write. */
    boolean isIdle(long tail) {
        return !limited
                && !copies.isEmpty()
                && copies.values().stream().allMatch(copy -> copy.progress().searchable() >= tail);
    }

    /** The positions are as for {@link BacklogWindow#update}. */
    void update(long tail, long next, long nowNs) {
        lostCopy = copies.values().removeIf(copy -> nowNs - copy.heardNs() > SILENT_NS);
        List<Progress> counted = copies.values().stream()
                .filter(copy ->
                        copy.heardNs() - copy.fedNs() < STARVED_NS && copy.heardNs() - copy.movedNs() < STUCK_NS)
                .map(Copy::progress)
                .toList();
        hasGuide = !counted.isEmpty();
        swamped &= hasGuide;
        boolean idle = hasGuide && median(counted, Progress::searchable).searchable() >= next;
        limited &= nowNs - neededLimitNs < (idle ? CALM_WHEN_IDLE_NS : CALM_NS) || nowNs < feedExpectedUntilNs;
        if (hasGuide) {
            follow(median(counted, Progress::applied), median(counted, Progress::searchable), tail, next, nowNs);
        }
        updatedNs = nowNs;
    }

    private void follow(Progress applier, Progress indexer, long tail, long next, long nowNs) {
        long searchable = indexer.searchable();
        hasTextBacklog = indexer.hasTextBacklog();
        isShortOfRoom = indexer.isShortOfRoom();
        if (windows == null) {
            windows = new Windows(
                    new BacklogWindow(APPLY_TOLERATED, APPLY_TARGET, applier.applied(), nowNs),
                    new BacklogWindow(SEARCH_TOLERATED, SEARCH_TARGET, searchable, nowNs));
            updatedNs = nowNs;
        }
        Duration gap =
                Duration.ofNanos(copies.values().stream().mapToLong(Copy::gapNs).reduce(LONGEST_GAP_NS, Math::min));
        windows.applied().update(applier.applied(), applier.busy(), tail, next, gap, nowNs);
        windows.searchable().update(searchable, true, tail, next, gap, nowNs);
        boolean wasSwamped = swamped;
        mostTail = applier.applied()
                + Math.max(LEAST_FLOOD_WRITES, windows.applied().capacityIn(FLOOD));
        swamped = tail > mostTail;
        swampedNs = wasSwamped ? swampedNs : nowNs;
        boolean flooded = swamped && applier.busy() && nowNs - swampedNs >= FLOOD_PROOF_NS;
        if (flooded
                || isShortOfRoom
                || windows.applied().isOverdue()
                || (hasTextBacklog && windows.searchable().isOverdue())) {
            if (!limited) {
                windows.applied().startAt(next);
                windows.searchable().startAt(next);
            }
            limited = true;
            neededLimitNs = nowNs;
        }
        double perSecond = Math.max(
                LEAST_RESERVE_PER_SECOND, RESERVE_SHARE * windows.searchable().writesPerSecond());
        reserve = Math.min(perSecond, reserve + perSecond * (double) (nowNs - updatedNs) / 1e9);
    }

    /** Whether a flood may have begun since the last update. */
    boolean isSurprisedBy(long tail) {
        return tail > mostTail && !swamped && hasGuide;
    }

    /** Whether the replicas should be asked again very soon. After an idle time, every report is outdated. */
    boolean needsNews() {
        return isLimited() || swamped || lostCopy;
    }

    boolean isLimited() {
        return limited && hasGuide;
    }

    /** Whether an entry of any size may take this position, by this shard's windows alone. */
    boolean admits(long next) {
        return admitsIf(room(next) > 0);
    }

    /** The same, by the room that it shares with others. */
    boolean admitsIf(boolean hasRoom) {
        if (!isLimited() || (hasRoom && !isShortOfRoom)) {
            return true;
        }
        neededLimitNs = updatedNs;
        return false;
    }

    /** How many writes its windows take from this position on. It is negative if they are overdrawn. */
    long room(long next) {
        return windows == null
                ? 0
                : Math.min(
                        windows.applied().room(next),
                        hasTextBacklog ? windows.searchable().room(next) : Long.MAX_VALUE);
    }

    /** What its copies apply in the time that small changes may add to their lag. */
    long overdraft() {
        return windows == null ? 0 : windows.applied().capacityIn(APPLY_TOLERATED);
    }

    /** A feed has gone without its turn. If the limit ended before it is back, it would flood the shard anew. */
    public void expectFeed() {
        feedExpectedUntilNs = updatedNs + FEED_RETURNS_NS;
    }

    /** For a small change that {@link #admits} has turned down. */
    boolean takeFromReserve(int writes) {
        boolean enough = reserve >= writes;
        reserve -= enough ? writes : 0;
        return enough;
    }

    /** The slowest of the faster half. */
    private static Progress median(List<Progress> copies, ToLongFunction<Progress> position) {
        return copies.stream()
                .sorted(Comparator.comparingLong(position))
                .toList()
                .get(copies.size() / 2);
    }
}
