package dev.shardlog.runtime;

import static java.util.concurrent.CompletableFuture.completedFuture;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** The one thread that owns a node's protocol state, with its clocks and randomness. */
public interface Loop extends Executor {
    /** A scheduled task. */
    interface Timer {
        void cancel();
    }

    /** Monotonic time, comparable only on this loop. Its origin is arbitrary, so 0 means nothing. */
    long nowNs();

    /** Microseconds since 1970. It may be wrong, or jump either way, so nodes date things by the cluster's time. */
    long wallMicros();

    /**
     * The wall clock less the monotonic one. It dates nothing, but it grows while the machine is suspended, which nothing else
     * shows. It also changes when the date is set.
     */
    default long clockGapMicros() {
        return wallMicros() - nowNs() / 1000;
    }

    /**
     * Monotonic time that passes only while this loop runs. A node that was paused or starved has heard nothing, and must not
     * hold that against others, so it measures their silence by this clock. Read it only on the loop.
     */
    long awakeNs();

    /** Every connection that was made to this node before this time has been accepted. Later ones may still be queued. Read it only on the loop. */
    default long caughtUpNs() {
        return nowNs();
    }

    /** The processor time that this loop has used, or 0 if that is not known. Read it only on the loop. */
    default long workedNs() {
        return 0;
    }

    Timings timings();

    RandomGenerator random();

    /** Runs a task after the input that is ready now, which makes it the place to flush a batch. Any thread may call. */
    @Override
    void execute(Runnable task);

    Timer schedule(Duration delay, Runnable task);

    /** Stops the node because of a broken invariant or a failed disk. */
    void fail(Throwable cause);

    /** Returns a new worker for blocking work. */
    Worker worker(String name);

    /** Like {@link #worker}, but it gets a quarter of an ordinary thread's time where they compete. It suits work that can fill all cores. */
    default Worker lesserWorker(String name) {
        return worker(name);
    }

    /** Like {@link #worker}, but it gives way to the node's other threads when processors are scarce. */
    default Worker backgroundWorker(String name) {
        return worker(name);
    }

    default boolean hasElapsed(long sinceNs, Duration period) {
        return nowNs() - sinceNs >= period.toNanos();
    }

    /** Grows by the time that this loop does not run. Only differences mean anything. */
    default long pausedNs() {
        return nowNs() - awakeNs();
    }

    /** Whether this loop has run for {@code period} since a reading of {@link #awakeNs}. */
    default boolean hasBeenAwake(long sinceAwakeNs, Duration period) {
        return awakeNs() - sinceAwakeNs >= period.toNanos();
    }

    /** How long {@link #every} pauses if a run ends now: for {@code period}, or up to a 32nd longer. */
    default Duration pauseOf(Duration period) {
        return period;
    }

    /** Runs a task with {@code period} between runs, for as long as the node lives. */
    default void every(Duration period, Runnable task) {
        schedule(pauseOf(period), () -> {
            task.run();
            every(period, task);
        });
    }

    /** Like {@link #every}, for a task whose runs are counted against a limit. No pause is longer than {@code period}. */
    default void everyExactly(Duration period, Runnable task) {
        schedule(period, () -> {
            task.run();
            everyExactly(period, task);
        });
    }

    default CompletableFuture<Done> sleep(Duration delay) {
        CompletableFuture<Done> woken = new CompletableFuture<>();
        schedule(delay, () -> woken.complete(Done.DONE));
        return woken;
    }

    /** Ends a chain of futures. An exception from either callback, or one that is no {@link Failure}, stops the node. */
    @SuppressWarnings("FutureReturnValueIgnored") // The stage cannot fail: its action catches everything.
    default <T> void when(CompletableFuture<T> future, Consumer<? super T> succeeded, Consumer<Failure> failed) {
        future.handle((value, error) -> {
            try {
                if (error == null) {
                    succeeded.accept(value);
                } else {
                    failed.accept(Failure.of(error));
                }
            } catch (Throwable fatal) {
                fail(fatal);
            }
            return Done.DONE;
        });
    }

    /** Ends a chain with the same step after its result and after its {@link Failure}. */
    default void after(CompletableFuture<?> future, Runnable next) {
        when(future, value -> next.run(), failure -> next.run());
    }

    /** Ends a chain whose result and {@link Failure} do not matter, because a later round repeats it. */
    default void detach(CompletableFuture<?> future) {
        when(future, value -> {}, failure -> {});
    }

    /** Fails with {@link Failure.Kind#UNKNOWN} if {@code future} takes longer than {@code limit}. */
    default <T> CompletableFuture<T> within(Duration limit, String what, CompletableFuture<T> future) {
        CompletableFuture<T> result = new CompletableFuture<>();
        Timer timer = schedule(limit, () -> result.completeExceptionally(Failure.unknown(what + " timed out")));
        detach(future.handle((value, error) -> {
            timer.cancel();
            if (error == null) {
                result.complete(value);
            } else if (!result.completeExceptionally(Failure.cause(error))) {
                // Nobody waits any more, so the chain ends here.
                detach(future);
            }
            return Done.DONE;
        }));
        return result;
    }

    /**
     * Repeats an attempt, with a pause between, while it fails transiently and is still {@code wanted}. Like {@link #within}, it
     * passes a bug on to the end of the chain, where a request's handler can answer it with a 500.
     */
    default <T> CompletableFuture<T> retry(
            Duration pause, BooleanSupplier wanted, Supplier<CompletableFuture<T>> attempt) {
        return retry(() -> pause, wanted, attempt);
    }

    /** The same, with pauses that may differ. */
    default <T> CompletableFuture<T> retry(
            Supplier<Duration> pause, BooleanSupplier wanted, Supplier<CompletableFuture<T>> attempt) {
        CompletableFuture<T> result = new CompletableFuture<>();
        new Runnable() {
            @Override
            public void run() {
                detach(completedFuture(attempt).thenCompose(Supplier::get).handle((value, error) -> {
                    if (error == null) {
                        result.complete(value);
                    } else if (Failure.cause(error) instanceof Failure failure
                            && failure.isTransient()
                            && wanted.getAsBoolean()) {
                        schedule(pause.get(), this);
                    } else {
                        result.completeExceptionally(Failure.cause(error));
                    }
                    return Done.DONE;
                }));
            }
        }.run();
        return result;
    }
}
