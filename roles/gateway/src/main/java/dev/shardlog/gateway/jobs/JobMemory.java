package dev.shardlog.gateway.jobs;

import dev.shardlog.protocol.Limits;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The heap that all the jobs of one gateway may fill together. They wait for it in turn. It lives on the loop. */
final class JobMemory {
    /** A document is held as it arrived, as a write, and in the request to the log. */
    private static final int COPIES = 3;

    /** For pages of the log, while they are decoded. It is apart, so that no read waits for another job's writes. */
    final MemoryQueue logPages;

    /** A read gets at least a block, however little it asks for. So many of the largest fill a quarter of the heap at most. */
    final int readsAtOnce;

    /** Room for the largest block, for each read of the log. Answers can arrive faster than the loop drops those that have no room. */
    final MemoryQueue logReads;

    private final MemoryQueue documents;

    JobMemory(Loop loop, SearchMemory searches) {
        this.documents = new MemoryQueue(loop, searches.mostForOne(), searches.pool());
        this.logPages = MemoryQueue.withoutFloor(loop, searches.mostForOne() / 4, searches.pool());
        this.readsAtOnce = (int) Math.max(1, 2 * searches.mostForOne() / Limits.REQUEST_BYTES);
        this.logReads = MemoryQueue.withoutFloor(loop, (long) readsAtOnce * Limits.REQUEST_BYTES, searches.pool());
    }

    /** Runs a step that fetches and writes at most so many bytes of documents, once there is room for them. */
    <T> CompletableFuture<T> copying(long bytes, Supplier<CompletableFuture<T>> step) {
        return documents.inTurn(COPIES * bytes, step);
    }
}
