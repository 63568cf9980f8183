package dev.shardlog.gateway.http;

import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Begins a busy gateway's gets and searches in batches. Those of one batch share a write to each indexer and a read of the metadata,
 * and every node on their way runs the same code several times in a row, which costs little more than running it once. A read waits
 * only while several others are under way, so a few callers that each wait for their answer never do. See journal/read-batches.md.
 */
final class ReadBatches {
    static final Duration GAP = Duration.ofMillis(3);

    /** With fewer reads than this under way, the next begins at once. */
    static final int CROWD = 3;

    /** A larger batch would save no more, and would queue at the indexers. */
    static final int MOST_IN_BATCH = 16;

    private final Loop loop;
    private List<CompletableFuture<Done>> held = new ArrayList<>();
    private Loop.Timer due = () -> {};
    private int underWay;
    private long beganNs;

    ReadBatches(Loop loop) {
        this.loop = loop;
        this.beganNs = loop.nowNs() - GAP.toNanos();
    }

    /** The read must end on the loop. What it throws fails the result. */
    <T> CompletableFuture<T> run(Supplier<CompletableFuture<T>> read) {
        CompletableFuture<Done> turn = new CompletableFuture<>();
        CompletableFuture<T> result = turn.thenCompose(begun -> read.get()).whenComplete((value, error) -> end());
        held.add(turn);
        long waitNs = beganNs + GAP.toNanos() - loop.nowNs();
        if (underWay < CROWD || waitNs <= 0 || held.size() == MOST_IN_BATCH) {
            begin();
        } else if (held.size() == 1) {
            due = loop.schedule(Duration.ofNanos(waitNs), this::begin);
        }
        return result;
    }

    private void end() {
        if (--underWay == CROWD - 1 && !held.isEmpty()) {
            due.cancel();
            due = loop.schedule(Duration.ZERO, this::begin);
        }
    }

    private void begin() {
        due.cancel();
        List<CompletableFuture<Done>> batch = held;
        held = new ArrayList<>();
        underWay += batch.size();
        beganNs = loop.nowNs();
        batch.forEach(turn -> turn.complete(Done.DONE));
    }
}
