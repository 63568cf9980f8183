package dev.shardlog.log;

import static dev.shardlog.runtime.Invariants.require;

import dev.shardlog.loglet.Backend;
import dev.shardlog.loglet.Block;
import dev.shardlog.loglet.Loglet;
import dev.shardlog.loglet.Survey;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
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
        return blocks(segment, segment.offsetOf(from), segment.offsetOf(segment.unbrokenUntil(from, until)), maxBytes);
    }

    /** See {@link Loglet#hasNearbyCopy}. */
    public boolean hasNearbyCopy(Segment segment) {
        return loglet(segment).hasNearbyCopy();
    }

    /** Like {@link #read}, but it fails unless {@link Loglet#readNearby} has the blocks. */
    public CompletableFuture<List<Batch>> readNearby(Segment segment, long from, long until, int maxBytes) {
        require(segment.start() <= from && from < until, "a read lies inside its segment");
        long offset = segment.offsetOf(from);
        long limit = segment.offsetOf(segment.unbrokenUntil(from, until));
        return checked(segment, offset, limit, loglet(segment).readNearby(offset, limit, maxBytes));
    }

    /** See {@link Backend#storeInReserve}. */
    CompletableFuture<Done> storeInReserve(Segment segment, List<Block> blocks) {
        return backends.apply(segment.backend()).storeInReserve(segment.id(), segment.placement(), blocks);
    }

    /** See {@link Backend#survey}. */
    CompletableFuture<Survey> survey(String backend, int shard, int belowEpoch) {
        return backends.apply(backend).survey(shard, belowEpoch);
    }

    /** See {@link Backend#spares}. */
    CompletableFuture<List<Survey.Item>> spares(String backend, int shard, List<Survey.Left> left) {
        return backends.apply(backend).spares(shard, left);
    }

    /** An ended segment, with holes of this epoch for what its backend lacks from a position on. */
    CompletableFuture<Segment> withHolesFrom(Segment segment, long position, int epoch) {
        long from = Math.max(position, segment.start());
        return from >= segment.reach()
                ? CompletableFuture.completedFuture(segment)
                : backends.apply(segment.backend())
                        .findMissing(segment.storedAs(), segment.placement(), segment.offsetOf(from), segment.length())
                        .thenApply(all -> segment.withHoles(all.stream()
                                .map(missing -> Hole.of(segment, missing, epoch))
                                .toList()));
    }

    /** Whether the backend of an ended segment lacks a block of its opening checkpoint. */
    CompletableFuture<Boolean> hasLostOpening(Segment segment) {
        return backends.apply(segment.backend())
                .findMissing(
                        segment.storedAs(), segment.placement(), 0, Math.min(segment.openingLength(), segment.length()))
                .thenApply(missing -> !missing.isEmpty());
    }

    /** The block that covers an offset of an ended segment. */
    CompletableFuture<Batch> blockAt(Segment segment, long offset) {
        return blocks(segment, offset, segment.length(), 1).thenApply(List::getFirst);
    }

    /** The batches that open a segment, each with a piece of its checkpoint and no entries. */
    CompletableFuture<List<Batch>> opening(Segment segment) {
        return opening(segment, new ArrayList<>());
    }

    private CompletableFuture<List<Batch>> opening(Segment segment, List<Batch> found) {
        if (found.size() == segment.openingLength()) {
            return CompletableFuture.completedFuture(found);
        }
        return blocks(segment, found.size(), segment.openingLength(), 1).thenCompose(more -> {
            found.addAll(more);
            return opening(segment, found);
        });
    }

    Loglet loglet(Segment segment) {
        return backends.apply(segment.backend()).loglet(segment.storedAs(), segment.placement());
    }

    private CompletableFuture<List<Batch>> blocks(Segment segment, long offset, long limit, int maxBytes) {
        return checked(segment, offset, limit, loglet(segment).read(offset, limit, maxBytes));
    }

    private static CompletableFuture<List<Batch>> checked(
            Segment segment, long offset, long limit, CompletableFuture<List<Block>> read) {
        return read.thenApply(blocks -> {
            if (blocks.isEmpty()
                    || offset < blocks.getFirst().offset()
                    || offset >= blocks.getFirst().nextOffset()) {
                throw nonsense(segment, offset, "nothing at that offset");
            }
            long expected = blocks.getFirst().offset();
            List<Batch> batches = new ArrayList<>(blocks.size());
            for (Block block : blocks) {
                if (!block.segment().equals(segment.storedAs())
                        || block.offset() != expected
                        || block.nextOffset() > limit) {
                    throw nonsense(
                            segment,
                            offset,
                            "offsets " + block.offset() + " to " + block.nextOffset() + " of " + block.segment());
                }
                expected = block.nextOffset();
                batches.add(new Batch(segment.start() + block.offset() - segment.openingLength(), block));
            }
            return batches;
        });
    }

    private static Failure nonsense(Segment segment, long offset, String answer) {
        return Failure.unknown("backend '" + segment.backend() + "' answered a read of segment " + segment.storedAs()
                + " at offset " + offset + " with " + answer);
    }
}
