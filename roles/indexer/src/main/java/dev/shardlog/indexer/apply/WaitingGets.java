package dev.shardlog.indexer.apply;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.indexer.segments.Frontier;
import dev.shardlog.query.messages.IndexerMessages.Found;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Function;
import java.util.function.IntToLongFunction;
import java.util.function.Supplier;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/**
 * A replica's unanswered gets, on the loop. A running {@link Round} answers them between its writes. One that no round has
 * answered takes a turn of its own on the apply worker.
 */
public final class WaitingGets {
    private static final int MOST_GETS = 4096;

    private final Loop loop;
    private final Waiters waiters;
    private final Feeds feeds;
    private final IntToLongFunction applied;
    private final Supplier<Frontier> frontier;
    private final Function<Callable<Found>, CompletableFuture<Found>> worker;

    /** Those for which the log is being read. */
    private final Set<Get> unread = new LinkedHashSet<>();

    private final Set<Get> offered = new LinkedHashSet<>();
    private @Nullable Round running;

    /** @param applied a slot's position when the last round ended */
    public WaitingGets(
            Loop loop,
            Waiters waiters,
            Feeds feeds,
            IntToLongFunction applied,
            Supplier<Frontier> frontier,
            Function<Callable<Found>, CompletableFuture<Found>> worker) {
        this.loop = loop;
        this.waiters = waiters;
        this.feeds = feeds;
        this.applied = applied;
        this.frontier = frontier;
        this.worker = worker;
    }

    /** Runs {@code reader} on the apply worker, once every write to this id below {@code tail} has been applied. */
    public CompletableFuture<Found> add(int slot, long tail, String id, IOSupplier<Found> reader) {
        if (unread.size() + offered.size() >= MOST_GETS) {
            throw new Failure(Failure.Kind.OVERLOADED, "too many gets are queued");
        }
        CompletableFuture<Found> result = new CompletableFuture<>();
        Get get = new Get(slot, tail, id, reader, found -> loop.execute(() -> result.complete(found)));
        if (!offer(get)) {
            unread.add(get);
        }
        loop.after(result, () -> {
            unread.remove(get);
            offered.remove(get);
        });
        loop.when(
                readOnce(() -> frontier.get().applied()[slot] >= tail, get, result)
                        .thenCompose(found -> found.applied() >= tail
                                ? completedFuture(found)
                                : readOnce(() -> applied.applyAsLong(slot) >= tail, get, result)),
                result::complete,
                result::completeExceptionally);
        return result;
    }

    private CompletableFuture<Found> readOnce(BooleanSupplier reached, Get get, CompletableFuture<Found> early) {
        return waiters.until(() -> early.isDone() || reached.getAsBoolean())
                .thenCompose(done -> early.isDone() ? early : worker.apply(get::read));
    }

    /** Call when more of the log has been read, or applied. */
    public void update() {
        unread.removeIf(this::offer);
    }

    private boolean offer(Get get) {
        List<Preview> unapplied =
                applied.applyAsLong(get.slot) >= get.tail ? List.of() : feeds.upTo(get.slot, get.tail);
        if (unapplied == null) {
            return false;
        }
        offered.add(get.behind(unapplied));
        if (running != null) {
            running.offer(get);
        }
        return true;
    }

    /** A round that knows of these gets, and of those that come before {@link #endRound}. */
    public Round beginRound(List<Applier.Work> works) {
        Round round = new Round(works, true);
        offered.forEach(round::offer);
        running = round;
        return round;
    }

    public void endRound() {
        running = null;
    }
}
