package dev.shardlog.indexer.apply;

import static java.util.Objects.requireNonNull;

import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.indexer.segments.Frontier;
import dev.shardlog.indexer.segments.Positions;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.runtime.Done;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/**
 * The outcomes that one question wants of one partition. Filtered sources are taken as they are applied, since the whole
 * ones together may be more than {@link RecentSources} keeps. The loop and two workers take turns with it.
 */
public final class WantedOutcomes {
    private static final int BYTES_PER_NOTE = 128;
    private static final int FILTERED_IN_TURN = 256 << 10;

    /** One whose source has to be filtered, or which may be in its shard's notes. */
    private record Unfinished(int place, Outcome recent) {}

    private final int[] slots;
    private final long[] positions;
    private final List<SourceFilter> filters;
    private final DetailRoom room;
    private final @Nullable Outcome[] found;
    private final Queue<Unfinished> unfinished = new ArrayDeque<>();
    private final Queue<Unfinished> unfiltered = new ArrayDeque<>();

    /** By slot, a position below which every wanted write lies. */
    public final long[] floors;

    public WantedOutcomes(int[] slots, long[] positions, List<SourceFilter> filters, DetailRoom room, int slotCount) {
        this.slots = slots;
        this.positions = positions;
        this.filters = filters;
        this.room = room;
        this.found = new Outcome[slots.length];
        this.floors = new long[slotCount];
        for (int place = 0; place < slots.length; place++) {
            floors[slots[place]] = Math.max(floors[slots[place]], Math.min(positions[place], Long.MAX_VALUE - 1) + 1);
        }
    }

    /** Whether it is time to {@link #take} some. */
    public boolean isDue(long[] applied, Frontier frontier, RecentOutcomes outcomes) {
        return Positions.reach(applied, floors)
                || ((room.takesEarly() || Positions.reach(frontier.applied(), floors))
                        && IntStream.range(0, found.length)
                                .anyMatch(place -> found[place] == null
                                        && positions[place] < frontier.applied()[slots[place]]
                                        && isApplied(place, applied, outcomes)));
    }

    /** A write that has overtaken others is known only by its outcome. */
    private boolean isApplied(int place, long[] applied, RecentOutcomes outcomes) {
        return positions[place] < applied[slots[place]]
                || outcomes.at(slots[place], positions[place]).isKnown();
    }

    /** Takes those that have been applied. It leaves what is no work for the loop to {@link #finishSome} and {@link #filterSome}. */
    public void take(long[] applied, RecentOutcomes outcomes) {
        for (int place = 0; place < found.length; place++) {
            if (found[place] == null && isApplied(place, applied, outcomes)) {
                Outcome recent = outcomes.at(slots[place], positions[place]);
                if (!recent.isKnown()
                        || (room.takesSources() && outcomes.mayLackSource(slots[place], positions[place]))
                        || (room.narrows(recent, filters.get(place))
                                && filters.get(place).costsLittle())) {
                    unfinished.add(new Unfinished(place, recent));
                } else {
                    settle(place, recent);
                }
            }
        }
    }

    /** A cheap filter stays on the apply worker, which then cannot outrun it and push sources out. */
    private void settle(int place, Outcome outcome) {
        if (room.narrows(outcome, filters.get(place)) && !filters.get(place).costsLittle()) {
            unfiltered.add(new Unfinished(place, outcome));
        } else {
            found[place] = room.fit(outcome, filters.get(place));
        }
    }

    public boolean hasUnfiltered() {
        return !unfiltered.isEmpty();
    }

    /** Filters a few sources, and then gives other questions a turn. */
    public CompletableFuture<Done> filterSome() {
        return room.filterWorkers.run(() -> {
            for (long bytes = 0; bytes < FILTERED_IN_TURN && !unfiltered.isEmpty(); ) {
                Unfinished next = unfiltered.remove();
                bytes += next.recent().detail().length;
                found[next.place()] = room.fit(next.recent(), filters.get(next.place()));
            }
            return Done.DONE;
        });
    }

    public boolean hasUnfinished() {
        return !unfinished.isEmpty();
    }

    /** Goes on for as long as a round may take. Only the writes of requests that have an idempotency key are in the notes. */
    public Done finishSome(Applier applier) throws IOException {
        for (long bytes = 0; bytes < Applier.ROUND_BYTES && !unfinished.isEmpty(); ) {
            Unfinished next = unfinished.remove();
            Outcome noted = next.recent().detail().length > 0
                    ? next.recent()
                    : applier.notedOutcome(slots[next.place()], positions[next.place()]);
            bytes += BYTES_PER_NOTE + noted.detail().length;
            settle(next.place(), noted.isKnown() ? noted : next.recent());
        }
        return Done.DONE;
    }

    public boolean isWhole() {
        return Arrays.stream(found).allMatch(Objects::nonNull);
    }

    public List<Outcome> all() {
        return Arrays.stream(found).map(outcome -> requireNonNull(outcome)).toList();
    }
}
