package dev.shardlog.log;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Reads a chain's segments from their backends, and never trusts a backend's own tail. */
public final class ChainReader {
    private final Function<String, Backend> backends;

    public ChainReader(Function<String, Backend> backends) {
        this.backends = backends;
    }

    /** The position up to which a segment is known to hold released writes: its recorded end, or its writer's mark. */
    public static long readableUntil(Segment segment, @Nullable Mark mark) {
        return segment.endPosition()
                .orElse(mark != null && mark.segment().equals(segment.id()) ? mark.position() : segment.start());
    }

    /** Returns consecutive batches from the one that covers {@code from}, which must lie below {@code until}. */
    public CompletableFuture<List<Batch>> read(Segment segment, long from, long until, int maxBytes) {
        require(segment.start() <= from && from < until, "a read lies inside its segment");
        return blocks(segment, segment.offsetOf(from), segment.offsetOf(until), maxBytes);
    }

    /** The batch at offset 0, which holds a checkpoint and no entries. */
    CompletableFuture<Batch> opening(Segment segment) {
        return blocks(segment, 0, 1, 1).thenApply(List::getFirst);
    }

    Loglet loglet(Segment segment) {
        return backends.apply(segment.backend()).loglet(segment.storedAs(), segment.placement());
    }

    private CompletableFuture<List<Batch>> blocks(Segment segment, long offset, long limit, int maxBytes) {
        return loglet(segment).read(offset, limit, maxBytes).thenApply(blocks -> {
            long expected = blocks.getFirst().offset();
            require(
                    expected <= offset && offset < blocks.getFirst().nextOffset(),
                    "a read starts where it was asked to");
            List<Batch> batches = new ArrayList<>(blocks.size());
            for (Block block : blocks) {
                require(
                        block.segment().equals(segment.storedAs())
                                && block.offset() == expected
                                && block.nextOffset() <= limit,
                        "a read returns consecutive blocks of its segment, below its limit");
                expected = block.nextOffset();
                batches.add(new Batch(segment.start() + block.offset() - 1, block));
            }
            return batches;
        });
    }
}
