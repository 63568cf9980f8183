package dev.shardlog.log;

import static dev.shardlog.runtime.Invariants.require;
import static java.util.Objects.requireNonNull;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.function.LongSupplier;

/** Copies an ended segment, block for block, into a new loglet. Offsets stay as they are, and so positions do. */
public final class SegmentCopy implements Loglet.Listener {
    private static final int STEP_BYTES = 4 << 20;
    private static final int RATE_CHECKS_PER_SECOND = 2;
    private static final Duration STEP_LIMIT = Duration.ofSeconds(20);

    private final Loop loop;
    private final MemoryQueue memory;
    private final Loglet source;
    private final SegmentId id;
    private final long length;
    private final LongSupplier bytesPerSecond;
    private final Loglet.Appender appender;
    private final CompletableFuture<Done> copied = new CompletableFuture<>();
    private CompletableFuture<Done> confirmed = new CompletableFuture<>();
    private long sent;

    private SegmentCopy(
            Loop loop,
            MemoryQueue memory,
            Loglet source,
            Loglet target,
            SegmentId id,
            long length,
            LongSupplier bytesPerSecond) {
        this.loop = loop;
        this.memory = memory;
        this.source = source;
        this.id = id;
        this.length = length;
        this.bytesPerSecond = bytesPerSecond;
        this.appender = target.open(this);
    }

    /**
     * Completes when all of the copy is durable. After a failure, another attempt needs another id.
     *
     * @param memory shared by the copies that run together, for the blocks that they have in hand
     * @param bytesPerSecond asked again all the time; 0 ends the copy
     */
    public static CompletableFuture<Done> run(
            Loop loop,
            MemoryQueue memory,
            Function<String, Backend> backends,
            Segment segment,
            SegmentId id,
            Destination to,
            LongSupplier bytesPerSecond) {
        SegmentCopy copy = new SegmentCopy(
                loop,
                memory,
                new ChainReader(backends).loglet(segment),
                backends.apply(to.backend()).loglet(id, to.placement()),
                id,
                requireNonNull(segment.end()).length(),
                bytesPerSecond);
        copy.step();
        return copy.copied.whenComplete((done, failure) -> copy.appender.close());
    }

    private void step() {
        if (sent == length) {
            copied.complete(Done.DONE);
            return;
        }
        int stepBytes = Math.clamp(bytesPerSecond.getAsLong(), 1, STEP_BYTES);
        CompletableFuture<Done> paced =
                memory.use(() -> source.read(sent, length, stepBytes), Block::sizeOf, blocks -> {
                    confirmed = new CompletableFuture<>();
                    long bytes = 0;
                    for (Block block : blocks) {
                        require(block.offset() == sent, "a copy has no gaps");
                        appender.append(block.movedTo(id, sent));
                        sent = block.nextOffset();
                        bytes += block.size();
                    }
                    return loop.within(STEP_LIMIT, "copying to " + id, confirmed)
                            .thenCombine(pace(bytes), (one, other) -> Done.DONE);
                });
        loop.when(paced, done -> step(), copied::completeExceptionally);
    }

    /** Waits for as long as these bytes take at the rate, which may change meanwhile. */
    private CompletableFuture<Done> pace(long bytes) {
        long rate = bytesPerSecond.getAsLong();
        if (rate == 0) {
            return CompletableFuture.failedFuture(Failure.conflict("the copy is no longer wanted"));
        }
        long part = Math.min(bytes, Math.ceilDiv(rate, RATE_CHECKS_PER_SECOND));
        CompletableFuture<Done> slept = loop.sleep(Duration.ofSeconds(part).dividedBy(rate));
        return part == bytes ? slept : slept.thenCompose(done -> pace(bytes - part));
    }

    @Override
    public void durable(long tail) {
        if (tail == sent) {
            confirmed.complete(Done.DONE);
        }
    }

    @Override
    public void broken(Failure cause) {
        confirmed.completeExceptionally(cause);
    }
}
