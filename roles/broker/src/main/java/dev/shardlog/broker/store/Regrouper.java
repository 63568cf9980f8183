package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;

/**
 * Rewrites closed files, one at a time, with the living blocks in segment order. That frees the space of dead segments
 * that a laggard's would otherwise pin, makes old data cheap to read, and leaves damage behind. Data that is trimmed
 * soon after it was written is never copied.
 */
final class Regrouper {
    private static final int STEP_BYTES = 16 << 20;

    /** How many times as long as a step took it then rests, which leaves the disk to appends when it is busy. */
    private static final int REST_FACTOR = 2;

    private final Loop loop;
    private final Disk disk;
    private final Catalog catalog;
    private final Space space;
    private final StoreTuning tuning;
    private final Worker worker;
    private final Gather gather;
    private final PageWriter out;
    private boolean busy;

    Regrouper(Loop loop, Disk disk, Catalog catalog, Space space, StoreTuning tuning) {
        this.loop = loop;
        this.disk = disk;
        this.catalog = catalog;
        this.space = space;
        this.tuning = tuning;
        this.worker = loop.worker("regroup");
        this.gather = new Gather(disk, tuning.ioBytes());
        this.out = new PageWriter(tuning.ioBytes());
    }

    void tend() {
        if (!busy) {
            catalog.files().values().stream()
                    .filter(this::isDue)
                    .min(Comparator.comparing((DataFile file) -> !file.damaged)
                            .thenComparingLong(file -> -file.deadBytes)
                            .thenComparingLong(file -> file.bornNs))
                    .ifPresent(this::rewrite);
        }
    }

    private boolean isDue(DataFile file) {
        if (file.open || file.extents.isEmpty()) {
            return false;
        }
        boolean aged = !file.grouped && !space.isFull() && loop.hasElapsed(file.bornNs, tuning.regroupAfter());
        return file.damaged || aged || (loop.hasElapsed(file.shrunkNs, tuning.settle()) && file.isWasteful());
    }

    private void rewrite(DataFile source) {
        busy = true;
        source.pins++;
        Copy copy = new Copy(
                loop.random().nextLong(),
                source.extents.stream()
                        .map(Extent::snapshot)
                        .sorted(Comparator.comparing((Extent extent) -> extent.segment)
                                .thenComparingLong(extent -> extent.from))
                        .toList());
        loop.when(
                copyAll(copy).thenCompose(copied -> worker.run(copy::finish)),
                sizeBytes -> {
                    copy.damage.forEach(catalog::markDamaged);
                    catalog.empty(source);
                    space.grow(catalog.add(copy.index(), 0), sizeBytes);
                    source.pins--;
                    source.shrunkNs = loop.nowNs();
                    busy = false;
                    tend();
                },
                diskFull -> {
                    source.pins--;
                    loop.detach(worker.run(copy::discard)
                            .thenCompose(done -> loop.sleep(tuning.settle()))
                            .thenRun(() -> busy = false));
                });
    }

    private CompletableFuture<Done> copyAll(Copy copy) {
        long startNs = loop.nowNs();
        return worker.run(copy::step)
                .thenCompose(more -> loop.sleep(Duration.ofNanos(REST_FACTOR * (loop.nowNs() - startNs)))
                        .thenCompose(rested -> more ? copyAll(copy) : Done.now()));
    }

    /** The new file. Only the worker touches it until it is finished. */
    private final class Copy {
        final List<Gather.Damage> damage = new ArrayList<>();

        private final long id;
        private final Deque<Gather.Want> left = new ArrayDeque<>();
        private final List<Extent> extents = new ArrayList<>();
        private final ExtentBuilder builder;
        private int framesEnd = Frames.FIRST_AT;

        Copy(long id, List<Extent> sources) {
            this.id = id;
            this.builder = new ExtentBuilder(id, extents::add);
            sources.forEach(extent -> left.add(new Gather.Want(extent, extent.from, extent.to, false)));
        }

        FileIndex index() {
            return new FileIndex(id, framesEnd, true, extents);
        }

        /** Copies one frame's worth, and says whether more is left. */
        boolean step() throws IOException {
            List<Gather.Job> jobs = new ArrayList<>();
            for (long bytes = 0; bytes < STEP_BYTES && !left.isEmpty(); ) {
                bytes += left.element().extent().blockBytes;
                jobs.add(new Gather.Job(List.of(left.remove()), STEP_BYTES));
            }
            List<Gather.Result> results = gather.run(jobs);
            List<Block> blocks = new ArrayList<>();
            for (int job = 0; job < jobs.size(); job++) {
                blocks.addAll(results.get(job).blocks());
                damage.addAll(results.get(job).damage());
                keepRest(jobs.get(job).wants().getFirst(), results.get(job));
            }
            int position = framesEnd + Frames.HEADER_BYTES;
            for (Block block : blocks) {
                builder.add(block, position);
                position += block.size();
            }
            try (Disk.File file = disk.openDirect(DataFile.draftNameOf(id))) {
                framesEnd = Frames.write(out, file, id, framesEnd, List.of(Block.join(blocks)));
            }
            return !left.isEmpty();
        }

        long finish() throws IOException {
            try (Disk.File file = disk.openDirect(DataFile.draftNameOf(id))) {
                index().write(out, file);
                index().releaseRuns();
                disk.rename(DataFile.draftNameOf(id), DataFile.nameOf(id));
                disk.syncFolder();
                return file.size();
            }
        }

        Done discard() throws IOException {
            disk.delete(DataFile.draftNameOf(id));
            return Done.DONE;
        }

        /** An extent larger than a step goes on in the next. */
        private void keepRest(Gather.Want want, Gather.Result result) {
            long reached = result.blocks().isEmpty()
                    ? want.from()
                    : result.blocks().getLast().nextOffset();
            for (Gather.Damage found : result.damage()) {
                reached = Math.max(reached, found.offsets().spans().getLast().to());
            }
            if (reached < want.to()) {
                left.addFirst(new Gather.Want(want.extent(), reached, want.to(), false));
            }
        }
    }
}
