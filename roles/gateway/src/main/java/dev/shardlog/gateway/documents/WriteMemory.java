package dev.shardlog.gateway.documents;

import dev.shardlog.gateway.http.BulkLimits;
import dev.shardlog.protocol.Limits;
import dev.shardlog.query.reads.DocumentClient;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.Supplier;

/** What the open requests of the document API take beside their bodies, whose bytes say little of it. It lives on the loop. */
final class WriteMemory {
    /** From its parsing to its answer, an action takes about a kilobyte beside its document, and most have two lines. */
    private static final int HEAP_PER_LINE = 640;

    /** So few take no more than their connection, and must not queue behind a feed. */
    private static final int FREE_LINES = 32;

    /** Until it is logged, a document is a write, part of an entry, and part of a message to its writer. */
    private static final int COPIES = 3;

    /** So small a request must not queue behind a feed either. */
    private static final int FREE_BYTES = 64 << 10;

    private final Loop loop;
    private final MemoryQueue actions;
    private final MemoryQueue sources;
    private final MemoryQueue pages;
    private final long mostSourceBytes;
    private final long mostPageBytes;

    WriteMemory(Loop loop, DocumentClient documents) {
        this.loop = loop;
        this.actions = new MemoryQueue(
                loop, 2 * documents.memory().mostForOne(), documents.memory().pool());
        // Less than an indexer with the same heap keeps, so that none is forgotten before it is asked for.
        this.sources = new MemoryQueue(
                loop, documents.memory().mostForOne() / 4, documents.memory().pool());
        this.mostSourceBytes = documents.mostDetailBytes();
        this.mostPageBytes = documents.memory().mostForOne();
        this.pages = new MemoryQueue(loop, 2 * mostPageBytes, documents.memory().pool());
    }

    /** @param refused answers in place of {@code request} if that does not get its turn in time */
    <T> CompletableFuture<T> forWrites(
            int lines,
            long documentBytes,
            boolean keyed,
            long deadlineNs,
            Supplier<CompletableFuture<T>> request,
            Function<Failure, CompletableFuture<T>> refused) {
        long ofLines = lines <= FREE_LINES ? 0 : (long) HEAP_PER_LINE * lines;
        long ofCopies = documentBytes <= FREE_BYTES ? 0 : COPIES * documentBytes;
        // The largest request has to fit the least heap.
        long bytes = Math.min(ofLines + ofCopies, 2L * HEAP_PER_LINE * BulkLimits.ACTIONS);
        return inTurn(
                actions.take(bytes), deadlineNs, room -> request.get(), () -> refused.apply(refusal(keyed, "writes")));
    }

    /** A document's size is not known before its write is logged, so the request waits for room for the largest. */
    <T> CompletableFuture<T> forSources(ActionWriter.Request writes, Supplier<CompletableFuture<T>> request) {
        long count = writes.items().stream()
                .filter(item -> item.action.source() != null)
                .count();
        return inTurn(
                sources.take(Math.min(count * Limits.DOCUMENT_BYTES, mostSourceBytes)),
                writes.deadlineNs(),
                room -> request.get(),
                () -> CompletableFuture.failedFuture(refusal(writes.key() != null, "[_source]s")));
    }

    /** For a write by query to read a page and write it. It gets room for the largest, and gives back what the page does not need. */
    <T> CompletableFuture<T> forPage(long deadlineNs, Function<MemoryQueue.Grant, CompletableFuture<T>> step) {
        return inTurn(
                pages.take(mostPageBytes),
                deadlineNs,
                step,
                () -> CompletableFuture.failedFuture(refusal(false, "pages")));
    }

    private <T> CompletableFuture<T> inTurn(
            CompletableFuture<MemoryQueue.Grant> turn,
            long deadlineNs,
            Function<MemoryQueue.Grant, CompletableFuture<T>> request,
            Supplier<CompletableFuture<T>> late) {
        if (turn.isDone()) {
            return turn.thenCompose(room -> room.during(() -> request.apply(room)));
        }
        // The writes need the other half of their time.
        Duration patience = Duration.ofNanos(Math.max(0, deadlineNs - loop.nowNs()) / 2);
        return loop.within(patience, "waiting for memory", turn)
                .handle((room, error) -> error == null)
                .thenCompose(inTime -> {
                    if (inTime) {
                        return turn.thenCompose(room -> room.during(() -> request.apply(room)));
                    }
                    loop.detach(turn.thenAccept(MemoryQueue.Grant::release));
                    return late.get();
                });
    }

    /** A 429 says that the writes are not in the log, and with a key an earlier request may have logged them. */
    private static Failure refusal(boolean keyed, String what) {
        return new Failure(
                keyed ? Failure.Kind.RETRYABLE : Failure.Kind.OVERLOADED,
                "other requests' " + what
                        + " fill the memory that this node has for them; send it again, or in smaller parts");
    }
}
