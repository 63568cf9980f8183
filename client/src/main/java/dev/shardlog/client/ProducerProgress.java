package dev.shardlog.client;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.protocol.LastEntries.Last;
import dev.shardlog.protocol.ProducerId;
import dev.shardlog.runtime.Failure;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * How far a named producer has got.
 *
 * @param sequence that of its last request that is wholly in the log, or 0
 * @param pending that of a later one which is there in part, and has to be sent again before any other
 */
public record ProducerProgress(long sequence, @Nullable Long pending) {
    /** The {@link Failure#label} for a request that would follow a pending one. A deposed writer's answer can cause it too. */
    public static final String UNFINISHED = "unfinished_request_exception";

    /** Asks every shard for its last entry under an id. */
    interface Inquiry {
        CompletableFuture<Map<Integer, Last>> ask(ProducerId producer);
    }

    /** Takes every shard's last entry. Each request but the last was whole before the next was sent. */
    static CompletableFuture<ProducerProgress> of(ProducerId producer, Map<Integer, Last> found, Inquiry inquiry) {
        long newest = found.values().stream().mapToLong(Last::sequence).max().orElse(0);
        long before = found.values().stream()
                .mapToLong(last -> last.sequence() == newest ? last.previous() : last.sequence())
                .max()
                .orElse(0);
        return (newest == 0 ? completedFuture(true) : isWhole(producer, newest, found, inquiry))
                .thenApply(whole -> whole ? new ProducerProgress(newest, null) : new ProducerProgress(before, newest));
    }

    /** The rest of a request whose index was deleted half way is a request of its own: see {@link Delivery}. */
    private static CompletableFuture<Boolean> isWhole(
            ProducerId producer, long sequence, Map<Integer, Last> found, Inquiry inquiry) {
        List<Last> parts = found.values().stream()
                .filter(last -> last.sequence() == sequence)
                .toList();
        if (parts.isEmpty() || parts.size() == parts.getFirst().requestShards()) {
            return completedFuture(!parts.isEmpty());
        }
        ProducerId rest = producer.continuedByName();
        return inquiry.ask(rest).thenCompose(moved -> isWhole(rest, sequence, moved, inquiry));
    }

    static Failure unfinished(long pending) {
        return Failure.retryable("request " + pending + " is in the log only in part; send it again before any other")
                .as(UNFINISHED);
    }
}
