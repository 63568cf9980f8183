package dev.shardlog.index.matching;

import dev.shardlog.index.analysis.WorkMeter;
import dev.shardlog.index.sources.Packing;
import dev.shardlog.query.aggregations.Aggregation;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.query.model.SourceFiltering;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Steps;
import java.io.IOException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.BooleanSupplier;
import java.util.function.LongSupplier;
import org.apache.lucene.util.IOSupplier;
import org.jspecify.annotations.Nullable;

/** What one search may use on one indexer. Any thread may call. */
public final class Budget {
    private static final long MAX_HELD_BYTES = 128 << 20;

    /** A step is visiting a document or reading a value. Counting them bounds the time without a clock. */
    private static final long MAX_STEPS = 200_000_000;

    /** Making one automaton can take tens of milliseconds, and running it may read all of a field's terms. */
    private static final int MAX_PATTERNS = 256;

    /** Those of the {@link WorkMeter}. A usual analyser takes 20 for a character. */
    private static final long MAX_ANALYSIS_STEPS = 1_000_000_000;

    /** The standard analyser has no meter. */
    private static final int STEPS_TO_READ_CHAR = 4;

    public final SourceFiltering filtering = new SourceFiltering();

    private final SearchMemory.Reservation memory;
    private final long mostAnswerBytes;
    private final AtomicLong answerBytes = new AtomicLong();
    private final AtomicLong heldBytes = new AtomicLong();
    private final AtomicLong borrowedBytes = new AtomicLong();
    private final AtomicLong steps = new AtomicLong();
    private final AtomicLong buckets = new AtomicLong();
    private final Steps analysis = new Steps(
            MAX_ANALYSIS_STEPS,
            "analysing the texts of one search on one indexer",
            "use shorter texts, or fewer fields or hits");
    private int patterns;
    private long detailSteps;
    private BooleanSupplier late = () -> false;
    private volatile boolean timedOut;
    private @Nullable Profiling profiling;
    private @Nullable Packing packing;

    /** @param partition the first of those that are searched together */
    public record Profiling(LongSupplier nowNs, String indexer, int partition) {}

    public Budget(SearchMemory.Reservation memory, long mostAnswerBytes) {
        this.memory = memory;
        this.mostAnswerBytes = mostAnswerBytes;
    }

    /** Call before the search begins. */
    public void limitTime(LongSupplier nowNs, long millis) {
        long startNs = nowNs.getAsLong();
        late = () -> TimeUnit.NANOSECONDS.toMillis(nowNs.getAsLong() - startNs) >= millis;
    }

    /** Call before the search begins, if it asks for a {@code profile}. */
    public void profile(Profiling asked) {
        profiling = asked;
    }

    public @Nullable Profiling profiling() {
        return profiling;
    }

    /** Call before the search begins, if the sources of its hits may stay packed. */
    public void pack(Packing allowed) {
        packing = allowed;
    }

    public @Nullable Packing packing() {
        return packing;
    }

    /** If it is, the caller leaves out what it was about to do, and the answer says so. */
    public boolean isOutOfTime() {
        if (late.getAsBoolean()) {
            timedOut = true;
        }
        return timedOut;
    }

    public boolean hasTimedOut() {
        return timedOut;
    }

    /** Counts the work of aggregating, and of scoring by functions. */
    public void spend(long work) {
        if (steps.addAndGet(work) > MAX_STEPS) {
            throw Failure.invalid("the functions and aggregations read over " + MAX_STEPS
                    + " documents and values on one indexer, which is the limit");
        }
    }

    public long spent() {
        return steps.get();
    }

    /** Counts a wildcard or a regular expression. For the search's own thread. */
    public void countPattern() {
        if (++patterns > MAX_PATTERNS) {
            throw Failure.invalid("a search may use wildcards and regular expressions at most " + MAX_PATTERNS
                    + " times in one index, counting each field");
        }
    }

    /** Counts the work of highlighting, explaining and suggesting. For the search's own thread. */
    public void spendOnDetails(long work) {
        detailSteps += work;
        if (detailSteps > MAX_STEPS) {
            throw Failure.invalid("highlights, explanations and suggestions take over " + MAX_STEPS
                    + " steps on one indexer, which is the limit; ask for fewer hits or fields");
        }
    }

    /** Runs work that analyses a text, and counts what that took. Words that a filter drops show in no other count. */
    public <T> T analysing(String text, IOSupplier<T> work) throws IOException {
        WorkMeter meter = WorkMeter.ofThread();
        long before = meter.steps();
        T result = work.get();
        analysis.spend((long) STEPS_TO_READ_CHAR * text.length() + meter.steps() - before);
        return result;
    }

    /** Counts buckets that are being filled. A negative number gives some back. */
    public void hold(long bytes) {
        if (heldBytes.addAndGet(bytes) > MAX_HELD_BYTES) {
            throw Failure.invalid(
                    "the aggregations need over " + (MAX_HELD_BYTES >> 20)
                            + " MiB on one indexer, which is the limit; narrow the query, or group by a field with fewer values");
        }
        memory.add(bytes);
    }

    public long heldBytes() {
        return heldBytes.get();
    }

    /** Counts what the search keeps of a segment until it ends. */
    public void retain(long bytes) {
        memory.add(bytes);
    }

    /** Counts what it takes to search one index, until {@link #endIndex}. */
    public void borrow(long bytes) {
        memory.add(bytes);
        borrowedBytes.addAndGet(bytes);
    }

    public void endIndex() {
        patterns = 0;
        memory.add(-borrowedBytes.getAndSet(0));
    }

    /** Counts buckets of the answer. */
    public void countBuckets(int more) {
        if (buckets.addAndGet(more) > Aggregation.MAX_BUCKETS) {
            throw Aggregation.tooManyBuckets();
        }
    }

    /** Counts a part of the answer. */
    public void keep(long bytes) {
        if (answerBytes.addAndGet(bytes) > mostAnswerBytes) {
            throw new Failure(
                    Failure.Kind.TOO_LARGE,
                    "the hits and buckets of one indexer need over " + mostAnswerBytes
                            + " bytes, which is the limit; ask for fewer");
        }
        memory.add(bytes);
    }

    public long answerBytes() {
        return answerBytes.get();
    }
}
