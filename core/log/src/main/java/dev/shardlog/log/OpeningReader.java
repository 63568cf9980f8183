package dev.shardlog.log;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.loglet.SegmentId;
import dev.shardlog.runtime.Done;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/** Learns from surveyed segments' first blocks where in the log they lie. Probes and lead-ins, which lie nowhere, are left out. */
final class OpeningReader {
    private final ChainReader reader;
    private final LogTuning tuning;
    private final List<FoundSegment> found = new ArrayList<>();

    private OpeningReader(ChainReader reader, LogTuning tuning) {
        this.reader = reader;
        this.tuning = tuning;
    }

    /**
     * Reads one block at a time, since each may take 4 MiB.
     *
     * @param stored in order of their ids, each ended where its backend's copy ends, and with 0 for its start
     */
    static CompletableFuture<List<FoundSegment>> readAll(ChainReader reader, LogTuning tuning, List<Segment> stored) {
        OpeningReader openings = new OpeningReader(reader, tuning);
        CompletableFuture<?> read = Done.now();
        for (Segment segment : stored) {
            read = read.thenCompose(done -> openings.read(segment));
        }
        return read.thenApply(done -> openings.found);
    }

    private CompletableFuture<?> read(Segment stored) {
        if (stored.length() == 0) {
            return Done.now();
        }
        return reader.blockAt(stored, 0).thenCompose(first -> {
            if (!first.isOpening()) {
                return Done.now();
            }
            long start = ProducerTable.asOf(first.checkpoint());
            return originOf(stored, first, start).thenApply(origin -> {
                if (stored.length() >= origin.blocks()) {
                    found.add(new FoundSegment(placed(stored, origin, start), origin, first.timestamp()));
                }
                return Done.DONE;
            });
        });
    }

    private static Segment placed(Segment stored, Origin origin, long start) {
        return new Segment(
                origin.id(),
                Chain.isCopy(stored.id()) ? stored.id() : null,
                stored.backend(),
                stored.placement(),
                start,
                origin.blocks() - 1,
                true,
                stored.end());
    }

    private CompletableFuture<Origin> originOf(Segment stored, Batch first, long start) {
        Origin origin = Origin.decode(stored.id().shard(), first.extension());
        if (origin == null) {
            return countPieces(stored, first, 1).thenApply(blocks -> inferred(stored.id(), blocks, start));
        }
        if (origin.durable() == start || stored.length() <= origin.blocks()) {
            return completedFuture(origin);
        }
        return reader.blockAt(stored, stored.length() - 1)
                .thenApply(last -> RollNote.isEarly(last) ? origin : origin.durableUntil(start));
    }

    /** Before 0.5.0, only the blocks themselves show how many make the checkpoint. One more than there are, if it is cut short. */
    private CompletableFuture<Integer> countPieces(Segment stored, Batch last, int count) {
        if (last.checkpoint().remaining() < tuning.checkpointBlockBytes()) {
            return completedFuture(count);
        }
        if (count == stored.length()) {
            return completedFuture(count + 1);
        }
        return reader.blockAt(stored, count)
                .thenCompose(next -> next.isOpening() ? countPieces(stored, next, count + 1) : completedFuture(count));
    }

    /** Such a segment's epoch is taken to begin with the first of it that is left. */
    private Origin inferred(SegmentId id, int blocks, long start) {
        if (found.isEmpty() || found.getLast().segment().storedAs().epoch() != id.epoch()) {
            return new Origin(id, 0, blocks, start, new Origin.Epoch(start, Origin.Epoch.UNKNOWN, start), List.of());
        }
        FoundSegment before = found.getLast();
        return new Origin(
                id,
                before.segment().id().number(),
                blocks,
                Math.min(start, before.start()),
                before.origin().epoch(),
                List.of());
    }
}
