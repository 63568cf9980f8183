package dev.shardlog.objectlog.batch;

import dev.shardlog.loglet.Block;
import dev.shardlog.objectlog.format.Bundle;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.WorkerPool;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Compresses what is left of batches that are about to leave. With many shards that is nearly all of them, and every write
 * waits for it, so the loop and a few workers each take a slice.
 */
public final class Bundler {
    private static final int WORKERS = 3;

    /** This much takes about as long as two hops between busy threads. */
    private static final int LEAST_SLICE_BYTES = 64 << 10;

    private final WorkerPool workers;

    public Bundler(Loop loop) {
        this.workers = new WorkerPool(loop, "bundle", WORKERS);
        Bundle.prepare();
    }

    /** No block may be added to these batches any more. A small job is done when this returns. */
    public CompletableFuture<?> finish(List<UploadBatch> batches) {
        List<UploadBatch.Part> parts = new ArrayList<>();
        batches.forEach(batch -> parts.addAll(batch.wanted()));
        long totalBytes = parts.stream().mapToLong(UploadBatch.Part::looseBytes).sum();
        long sliceBytes = Math.max(LEAST_SLICE_BYTES, totalBytes / (WORKERS + 1));
        List<CompletableFuture<Done>> slices = new ArrayList<>();
        int from = 0;
        long bytes = 0;
        for (int part = 0; part < parts.size() && slices.size() < WORKERS; part++) {
            bytes += parts.get(part).looseBytes();
            if (bytes >= sliceBytes && totalBytes - bytes >= LEAST_SLICE_BYTES / 2) {
                slices.add(onWorker(parts.subList(from, part + 1)));
                totalBytes -= bytes;
                from = part + 1;
                bytes = 0;
            }
        }
        parts.subList(from, parts.size()).forEach(UploadBatch.Part::bundle);
        return slices.isEmpty() ? Done.now() : Futures.all(slices);
    }

    private CompletableFuture<Done> onWorker(List<UploadBatch.Part> parts) {
        List<List<Block>> loose = parts.stream().map(UploadBatch.Part::loose).toList();
        return workers.run(() -> loose.stream().map(Bundle::of).toList()).thenApply(bundles -> {
            for (int part = 0; part < parts.size(); part++) {
                parts.get(part).replaceLoose(bundles.get(part));
            }
            return Done.DONE;
        });
    }
}
