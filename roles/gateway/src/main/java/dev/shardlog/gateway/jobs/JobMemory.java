package dev.shardlog.gateway.jobs;

import dev.shardlog.protocol.Limits;
import dev.shardlog.query.model.SearchMemory;
import dev.shardlog.runtime.HeapPool;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/** The heap that all the jobs of one gateway may fill together. It lives on the loop. */
final class JobMemory {
    /** A document is held as it arrived, as a write, and in the request to the log. */
    private static final int COPIES = 3;

    private static final int CHANGE_PAGES = 8;

    /** For pages of the log, while they are decoded. It is apart, so that no read waits for another job's writes. */
    final MemoryQueue logPages;

    /** A read gets at least a block, however little it asks for. So many of the largest fill a quarter of the heap at most. */
    final int readsAtOnce;

    /** Room for the largest block, for each read of the log. Answers can arrive faster than the loop drops those that have no room. */
    final MemoryQueue logReads;

    /** For pages of changes, which are asked for only to learn what was declined. */
    final MemoryQueue changePages;

    private final Loop loop;
    private final HeapPool pool;
    private final MemoryQueue documents;

    JobMemory(Loop loop, SearchMemory searches) {
        this.loop = loop;
        this.pool = searches.pool();
        this.documents = new MemoryQueue(loop, searches.mostForOne(), searches.pool());
        this.logPages = MemoryQueue.withoutFloor(loop, searches.mostForOne() / 4, searches.pool());
        this.changePages = MemoryQueue.withoutFloor(loop, CHANGE_PAGES, searches.pool());
        this.readsAtOnce = (int) Math.max(1, 2 * searches.mostForOne() / Limits.REQUEST_BYTES);
        this.logReads = MemoryQueue.withoutFloor(loop, (long) readsAtOnce * Limits.REQUEST_BYTES, searches.pool());
    }

    /** One job's part. It waits for no other job, since one that is stuck keeps what it has. */
    final class Part {
        /** For one step at a time, while the room that all share is taken. */
        private final MemoryQueue ownStep = MemoryQueue.withoutFloor(loop, 0, pool);

        private final MemoryQueue ids = MemoryQueue.withoutFloor(loop, 0, pool);

        /** Runs a step that fetches and writes at most so many bytes of documents. It fails transiently if the heap has no room. */
        <T> CompletableFuture<T> copying(long bytes, Supplier<CompletableFuture<T>> step) {
            return takeToCopy(bytes).thenCompose(room -> room.during(step));
        }

        /** The room for such a step. */
        CompletableFuture<MemoryQueue.Grant> takeToCopy(long bytes) {
            MemoryQueue.Grant shared = documents.tryTake(COPIES * bytes);
            return shared == null ? ownStep.take(COPIES * bytes) : CompletableFuture.completedFuture(shared);
        }

        /** The same for a step that keeps so many bytes of ids. */
        <T> CompletableFuture<T> keepingIds(long bytes, Supplier<CompletableFuture<T>> step) {
            return ids.inTurn(bytes, step);
        }
    }
}
