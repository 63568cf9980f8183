package dev.shardlog.indexer.replay;

import static java.util.Objects.requireNonNull;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.Effects;
import dev.shardlog.documents.writes.Notes;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.indexer.apply.RecentChanges;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.protocol.LogRecord;
import dev.shardlog.query.messages.ChangeMessages;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Invariants;
import java.io.IOException;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Finds what writes did by applying them again, to a base. Each of its shards goes forward by itself, as its reader asks.
 * It lives on the loop.
 */
final class ChangeReplay {
    /** The {@link Failure#label} for a position that no replay can tell of. This one stays sound. */
    static final String FORGOTTEN = "forgotten";

    private static final int SKIPPED_BYTES = 1 << 20;
    private static final int GUESSED_RECORD_BYTES = 512;
    private static final Duration METADATA_PAUSE = Duration.ofMillis(200);

    /** A page, and the largest document beyond it, must fit. */
    private static final long KEPT_BYTES = 4L * RecentChanges.PAGE_BYTES;

    final @Nullable Base base;
    long usedNs;

    private final IndexerContext around;
    private final ScratchCopy copy;
    private final HeapPool.Share memory;

    /** Its own, since the drops that it replays are no news to the node's searches. */
    private final Mappings mappings = new Mappings();

    /** By shard. Only the worker changes them. */
    private final Map<Integer, AtomicLong> positions = new HashMap<>();

    private final Map<Integer, Track> tracks = new HashMap<>();
    private final CompletableFuture<RecentChanges> opened;

    /** The last that was asked of a shard. */
    private record Track(ChangeMessages.Read asked, CompletableFuture<ChangeMessages.Page> page) {}

    ChangeReplay(IndexerContext around, ScratchCopy copy, @Nullable Base base, List<Integer> shards) {
        this.around = around;
        this.copy = copy;
        this.base = base;
        this.memory = around.memory().pool().share(0);
        memory.hold(KEPT_BYTES);
        shards.forEach(shard -> positions.put(shard, new AtomicLong(base == null ? 0 : base.positionOf(shard))));
        this.opened = copy.open(base, shards)
                .thenApply(done -> new RecentChanges(copy.store().documents(), KEPT_BYTES));
    }

    /** Negative for a shard that it lacks. */
    private long positionOf(int shard) {
        AtomicLong position = positions.get(shard);
        return position == null ? -1 : position.get();
    }

    boolean hasFailedToOpen() {
        return opened.isCompletedExceptionally();
    }

    /** Where it is going, or has been last, in a shard. It can still tell of the positions from there on. */
    long reachOf(int shard) {
        Track track = tracks.get(shard);
        return track == null ? positionOf(shard) : track.asked().from();
    }

    /**
     * Takes a position at or past its {@link #reachOf}. The page goes on at that same position if it has been passed and is no
     * longer kept.
     */
    CompletableFuture<ChangeMessages.Page> read(ChangeMessages.Read asked) {
        Track last = tracks.get(asked.shard());
        CompletableFuture<?> before = last == null ? opened : last.page();
        if (last != null
                && !before.isDone()
                && last.asked().from() == asked.from()
                && last.asked().until() <= asked.until()) {
            return last.page();
        }
        if (last != null && !before.isDone()) {
            throw Failure.retryable(around.name() + " is replaying shard " + asked.shard() + " for another request");
        }
        CompletableFuture<ChangeMessages.Page> page = new CompletableFuture<>();
        Track track = new Track(asked, page);
        tracks.put(asked.shard(), track);
        // The page itself is not kept, since there is one for each shard.
        around.loop()
                .after(
                        page,
                        () -> tracks.replace(asked.shard(), track, new Track(asked, completedFuture(passed(asked)))));
        around.loop().when(opened, changes -> advance(changes, asked, page), page::completeExceptionally);
        return page;
    }

    /** A position that it has passed is no longer kept, so it is of use only from where it stands. */
    void noteBehind(int shard) {
        tracks.computeIfPresent(shard, (same, track) -> track.page().isDone() ? null : track);
    }

    private ChangeMessages.Page passed(ChangeMessages.Read asked) {
        return ChangeMessages.Page.none(around.name(), asked);
    }

    private void advance(
            RecentChanges changes, ChangeMessages.Read asked, CompletableFuture<ChangeMessages.Page> page) {
        long position = positionOf(asked.shard());
        if (position > asked.from()) {
            around.loop()
                    .when(
                            copy.onFiles(() -> changes.page(around.name(), asked)),
                            page::complete,
                            page::completeExceptionally);
            return;
        }
        int bytes = position < asked.from()
                ? SKIPPED_BYTES
                : (int) Math.min(SKIPPED_BYTES, (asked.until() - position) * GUESSED_RECORD_BYTES);
        around.loop()
                .when(
                        copy.withSlice(asked.shard(), position, bytes, slice -> {
                            ClusterState state = around.metadata().state();
                            return copy.onFiles(() -> apply(state, changes, asked, slice));
                        }),
                        found -> {
                            if (found.next() > asked.from()) {
                                page.complete(found);
                            } else {
                                around.loop()
                                        .schedule(
                                                positionOf(asked.shard()) > position ? Duration.ZERO : METADATA_PAUSE,
                                                () -> advance(changes, asked, page));
                            }
                        },
                        page::completeExceptionally);
    }

    /** On the worker. It makes the page in the same step, before other shards' changes can take its room. */
    private ChangeMessages.Page apply(
            ClusterState state, RecentChanges changes, ChangeMessages.Read asked, LogSource.Slice slice)
            throws IOException {
        AtomicLong position = requireNonNull(positions.get(asked.shard()));
        Notes notes = copy.notesOf(asked.shard());
        Effects.ShardEffects effects = new Effects(copy.store().documents(), mappings, state).of(notes);
        if (slice.isGap()) {
            if (slice.next() > asked.from() || !Bases.of(state).leads(asked.shard(), position.get(), asked.from())) {
                throw new Failure(
                        Failure.Kind.GONE,
                        "shard " + asked.shard() + " has had a loss before position " + asked.from());
            }
            effects.crossGap(slice.next());
            position.set(slice.next());
            return changes.page(around.name(), asked);
        }
        long keptBefore = changes.addedBytes();
        for (LogRecord record : slice.records().get()) {
            Invariants.require(record.position() == position.get(), "a shard is replayed without gaps");
            if (record.position() >= asked.until() || changes.addedBytes() - keptBefore >= RecentChanges.PAGE_BYTES) {
                break;
            }
            if (record.position() >= asked.from() && effects.isForgotten(record.write())) {
                if (record.position() == asked.from()) {
                    throw gone(asked).as(FORGOTTEN);
                }
                break;
            }
            Outcome outcome = record.position() < asked.from()
                    ? effects.apply(record)
                    : changes.apply(effects, notes, asked.shard(), record);
            if (outcome == null) {
                break;
            }
            position.incrementAndGet();
            copy.store().makeRoom();
        }
        return changes.page(around.name(), asked);
    }

    static Failure gone(ChangeMessages.Read asked) {
        return new Failure(
                Failure.Kind.GONE,
                "the changes of shard " + asked.shard() + " at position " + asked.from()
                        + " are no longer kept; begin again from an export");
    }

    void close() {
        memory.close();
        copy.close(() -> {});
    }
}
