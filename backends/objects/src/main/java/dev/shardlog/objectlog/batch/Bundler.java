package dev.shardlog.objectlog.batch;

import static java.util.Objects.requireNonNull;

import dev.shardlog.loglet.Block;
import dev.shardlog.objectlog.format.Bundle;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Compresses batches on a few workers. Full pieces go as they come, and the rest when their batch is about to leave. With many shards
 * that is nearly all, and every write waits for it, so it is split evenly.
 */
public final class Bundler {
    private static final int WORKERS = 4;

    /** This much takes about as long as two hops between busy threads. */
    private static final int LEAST_SLICE_BYTES = 64 << 10;

    /** Consecutive blocks of one segment, which become one bundle. */
    static final class Piece {
        private List<Block> plain = new ArrayList<>();
        private int plainBytes;
        private @Nullable List<Block> bundled;

        /** That of the slice which it is in. */
        private @Nullable CompletableFuture<Done> job;

        boolean isFull() {
            return plainBytes >= Bundle.FULL_BYTES;
        }

        List<Block> bundled() {
            return requireNonNull(bundled);
        }

        private void become(List<Block> stored) {
            bundled = stored;
            plain = List.of();
        }
    }

    private final WorkerPool workers;
    private List<Piece> full = new ArrayList<>();

    public Bundler(Loop loop) {
        this.workers = new WorkerPool(loop, "bundle", WORKERS);
        Bundle.prepare();
    }

    void add(Piece piece, Block block) {
        piece.plain.add(block);
        piece.plainBytes += block.size();
        if (piece.isFull()) {
            full.add(piece);
            if (bytesOf(full) >= 2 * LEAST_SLICE_BYTES) {
                start(full);
                full = new ArrayList<>();
            }
        }
    }

    /** No block may be added to these batches any more. A small job is done when this returns. */
    public CompletableFuture<?> finish(List<UploadBatch> batches) {
        List<Piece> pieces = new ArrayList<>();
        batches.forEach(batch -> batch.wanted().forEach(part -> pieces.addAll(part.pieces())));
        List<Piece> rest = pieces.stream().filter(piece -> piece.job == null).toList();
        long bytes = bytesOf(rest);
        if (bytes < 2 * LEAST_SLICE_BYTES) {
            for (Piece piece : rest) {
                piece.become(Bundle.of(piece.plain));
                piece.job = Done.now();
            }
        } else {
            split(rest, bytes / Math.min(WORKERS, bytes / LEAST_SLICE_BYTES));
        }
        full.removeIf(piece -> piece.job != null);
        return Futures.all(pieces.stream()
                .map(piece -> requireNonNull(piece.job))
                .filter(job -> !job.isDone())
                .distinct()
                .toList());
    }

    private void split(List<Piece> pieces, long sliceBytes) {
        int from = 0;
        long bytes = 0;
        for (int place = 0; place < pieces.size(); place++) {
            bytes += pieces.get(place).plainBytes;
            if (bytes >= sliceBytes || place == pieces.size() - 1) {
                start(pieces.subList(from, place + 1));
                from = place + 1;
                bytes = 0;
            }
        }
    }

    private void start(List<Piece> slice) {
        List<List<Block>> plain = slice.stream().map(piece -> piece.plain).toList();
        CompletableFuture<Done> job = workers.run(
                        () -> plain.stream().map(Bundle::of).toList())
                .thenApply(bundles -> {
                    for (int place = 0; place < slice.size(); place++) {
                        slice.get(place).become(bundles.get(place));
                    }
                    return Done.DONE;
                });
        slice.forEach(piece -> piece.job = job);
    }

    private static long bytesOf(List<Piece> pieces) {
        return pieces.stream().mapToLong(piece -> piece.plainBytes).sum();
    }
}
