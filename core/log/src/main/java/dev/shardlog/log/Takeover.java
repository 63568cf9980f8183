package dev.shardlog.log;

import static dev.shardlog.runtime.Invariants.require;
import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.Loglet;
import dev.shardlog.protocol.Entry;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * What a new owner does before it writes: seal the open segment, find its tail, and rebuild the producer table as of
 * that tail. The chain already has the new owner's epoch, so nobody else can extend it, and the end found here counts
 * only if this owner's first link commits.
 */
public final class Takeover {
    private static final Duration ASK_AGAIN_AFTER = Duration.ofSeconds(1);
    private static final int REPLAY_BYTES = 4 << 20;

    /** Usually all there is to replay, and a backend may serve a small read ahead of bulk ones. */
    private static final int FIRST_REPLAY_BYTES = 256 << 10;

    /** Where the last owner stopped. Nothing in it may be shown to a client until the first link has committed. */
    public static final class Inheritance {
        final @Nullable Segment last;
        final long length;
        final ProducerTable producers;
        long timestamp;

        private Inheritance(@Nullable Segment last, long length, ProducerTable producers, long timestamp) {
            this.last = last;
            this.length = length;
            this.producers = producers;
            this.timestamp = timestamp;
        }
    }

    private final Loop loop;
    private final Chain chain;
    private final ChainReader reader;
    private final LogTuning tuning;

    public Takeover(Loop loop, Chain chain, ChainReader reader, LogTuning tuning) {
        this.loop = loop;
        this.chain = chain;
        this.reader = reader;
        this.tuning = tuning;
    }

    /** Every step can be repeated, so after any failure the caller may simply run it again. */
    public CompletableFuture<Inheritance> run() {
        Segment last = chain.open();
        if (last == null) {
            return completedFuture(new Inheritance(null, 0, new ProducerTable(tuning), 0));
        }
        return findTail(reader.loglet(last)).thenCompose(length -> rebuild(last, length));
    }

    /** A seal that is slow looks like one that is lost. So it is sent again, and the earlier ones may still answer. */
    private CompletableFuture<Long> findTail(Loglet loglet) {
        CompletableFuture<Long> tail = new CompletableFuture<>();
        ask(loglet, tail);
        return tail;
    }

    private void ask(Loglet loglet, CompletableFuture<Long> tail) {
        if (!tail.isDone()) {
            loop.when(loglet.findTail(), tail::complete, tail::completeExceptionally);
            loop.schedule(ASK_AGAIN_AFTER, () -> ask(loglet, tail));
        }
    }

    private CompletableFuture<Inheritance> rebuild(Segment last, long length) {
        require(length > 0 || !last.checkpointed(), "a durable checkpoint is never lost");
        long end = last.positionAfter(length);
        Optional<Segment> source = length > 0
                ? Optional.of(last)
                : chain.segments().reversed().stream()
                        .filter(Segment::checkpointed)
                        .findFirst();
        if (source.isEmpty()) {
            require(end == 0, "the newest checkpoint is never trimmed");
            return completedFuture(new Inheritance(last, length, new ProducerTable(tuning), 0));
        }
        return newestCheckpoint(source.get(), end).thenCompose(batch -> {
            ProducerTable producers = ProducerTable.restore(tuning, batch.checkpoint());
            Inheritance found = new Inheritance(last, length, producers, batch.timestamp());
            return replay(found, source.get(), ProducerTable.asOf(batch.checkpoint()), end, FIRST_REPLAY_BYTES);
        });
    }

    /** A batch that a cut carried over may point at, or hold, a checkpoint older than the segment's own first one. */
    private CompletableFuture<Batch> newestCheckpoint(Segment segment, long end) {
        if (end == segment.start()) {
            return reader.opening(segment);
        }
        return batchAt(segment, end - 1, end).thenCompose(newest -> {
            if (newest.newestCheckpoint() < segment.start()) {
                return reader.opening(segment);
            }
            return batchAt(segment, newest.newestCheckpoint(), end)
                    .thenCompose(holder -> ProducerTable.asOf(holder.checkpoint()) < segment.start()
                            ? reader.opening(segment)
                            : completedFuture(holder));
        });
    }

    private CompletableFuture<Batch> batchAt(Segment segment, long position, long end) {
        return reader.read(segment, position, end, 1).thenApply(List::getFirst);
    }

    private CompletableFuture<Inheritance> replay(
            Inheritance found, Segment segment, long from, long end, int maxBytes) {
        if (from == end) {
            return completedFuture(found);
        }
        return reader.read(segment, from, end, maxBytes).thenCompose(batches -> {
            require(batches.getFirst().position() == from, "a checkpoint lies at the edge of a batch");
            for (Batch batch : batches) {
                long position = batch.position();
                for (Entry entry : batch.entries()) {
                    found.producers.add(entry, position, batch.timestamp()).released();
                    position += entry.count();
                }
                found.timestamp = Math.max(found.timestamp, batch.timestamp());
            }
            return replay(found, segment, batches.getLast().next(), end, REPLAY_BYTES);
        });
    }
}
