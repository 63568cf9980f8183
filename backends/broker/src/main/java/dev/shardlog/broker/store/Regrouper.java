package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/**
 * Rewrites closed files with the living blocks in segment order. That frees the space of dead segments
 * that a laggard's would otherwise pin, makes old data cheap to read, and leaves damage behind. Data that is trimmed
 * soon after it was written is never copied.
 *
 * <p>Journal files that have aged are merged, several into one. That copies no more, and divides the files, the extents
 * in memory and the reads at start-up that a long history costs. A busy broker puts that off for the files that nobody
 * reads, as far as its memory allows: appends would wait behind the copy, and the files may die or the load fall first.
 */
final class Regrouper {
    private static final int STEP_BYTES = 16 << 20;

    /** How many times as long as a step took it then rests, which leaves the disk to appends when it is busy. */
    private static final int REST_FACTOR = 2;

    /**
     * Dead blocks may take one part in this many of the files before any is rewritten for them. The oldest files of a
     * long history die segment by segment over minutes, and would be copied several times just before their end.
     */
    private static final int TOLERATED_WASTE = 32;

    private static final int MAX_MERGED_FILES = 8;

    /** A busy broker merges only what exceeds this. It is about 30 MB of heap. */
    private static final int MAX_UNMERGED_EXTENTS = 1 << 18;

    /** Each file costs a read at start-up, so it counts as at least so many extents. */
    private static final int LEAST_EXTENTS = 64;

    /** Positions in a file fit 31 bits, with room for the run lists. */
    private static final long MAX_MERGED_BYTES = 1100L << 20;

    private final Loop loop;
    private final Disk disk;
    private final ExtentIndex catalog;
    private final Space space;
    private final StorageTuning tuning;
    private final Worker worker;
    private final Gather gather;
    private final PageReader in;
    private final PageWriter out;
    private boolean busy;

    Regrouper(Loop loop, Disk disk, ExtentIndex catalog, Space space, StorageTuning tuning) {
        this.loop = loop;
        this.disk = disk;
        this.catalog = catalog;
        this.space = space;
        this.tuning = tuning;
        this.worker = loop.worker("regroup");
        this.gather = new Gather(disk, tuning.ioBytes());
        this.in = new PageReader(tuning.ioBytes());
        this.out = new PageWriter(tuning.ioBytes());
    }

    /** @param overdue how long dead blocks may stay, however few they are */
    void tend(Duration overdue) {
        if (busy) {
            return;
        }
        long deadBytes = catalog.sum(file -> file.extents.isEmpty() ? 0 : file.deadBytes);
        boolean reclaims =
                deadBytes >= Math.min(space.usableBytes(), catalog.sum(file -> file.framesEnd) / TOLERATED_WASTE);
        boolean putsOff = putsMergesOff();
        catalog.files().values().stream()
                .filter(file -> isDue(file, reclaims, putsOff, overdue))
                .min(Comparator.comparing(DataFile::isSound)
                        .thenComparingLong(file -> -file.deadBytes)
                        .thenComparingLong(file -> file.bornNs))
                .ifPresent(file -> rewrite(
                        isDueForMerge(file, putsOff) && file.isSound() ? withNext(file) : List.of(file), overdue));
    }

    private boolean putsMergesOff() {
        return catalog.sum(file -> file.grouped || isOld(file) ? 0 : 1) >= tuning.busyFiles()
                && catalog.sum(file -> file.grouped ? 0 : Math.max(LEAST_EXTENTS, file.extents.size()))
                        <= MAX_UNMERGED_EXTENTS;
    }

    private boolean isDue(DataFile file, boolean reclaims, boolean putsOff, Duration overdue) {
        return canBeRewritten(file)
                && (!file.isSound()
                        || isDueForMerge(file, putsOff)
                        || file.hasHeldDeadBlocks(loop, overdue)
                        || (reclaims && loop.hasElapsed(file.shrunkNs, tuning.settle()) && file.isWasteful()));
    }

    private static boolean canBeRewritten(DataFile file) {
        return !file.open && !file.extents.isEmpty() && !file.mustBeKept();
    }

    private boolean isDueForMerge(DataFile file, boolean putsOff) {
        return !file.grouped
                && !space.isFull()
                && isOld(file)
                && (!putsOff || file.wasReadWhenOld(tuning.regroupAfter()));
    }

    private boolean isOld(DataFile file) {
        return loop.hasElapsed(file.bornNs, tuning.regroupAfter());
    }

    /** An aged file, and the oldest other journal files that fit with it, in a small part of the free space. */
    private List<DataFile> withNext(DataFile aged) {
        List<DataFile> merged = new ArrayList<>(List.of(aged));
        long roomBytes = Math.min(MAX_MERGED_BYTES, space.usableBytes() / 4) - aged.framesEnd;
        for (DataFile file : catalog.files().values().stream()
                .filter(file -> !file.grouped && canBeRewritten(file) && file.id != aged.id)
                .sorted(Comparator.comparingLong(file -> file.bornNs))
                .limit(MAX_MERGED_FILES - 1)
                .toList()) {
            roomBytes -= file.framesEnd;
            if (roomBytes >= 0) {
                merged.add(file);
            }
        }
        return merged;
    }

    private void rewrite(List<DataFile> sources, Duration overdue) {
        busy = true;
        sources.forEach(source -> {
            source.pins++;
            source.rewriting = true;
        });

        Copy copy = new Copy(
                loop.random().nextLong(),
                sources.stream()
                        .flatMap(source -> source.extents.stream())
                        .map(Extent::snapshot)
                        .sorted(Comparator.comparing((Extent extent) -> extent.segment)
                                .thenComparingLong(extent -> extent.from))
                        .toList());
        loop.when(
                inSteps(new Preload(sources.size() > 1 ? sources : List.of())::step)
                        .thenCompose(loaded -> inSteps(copy::step))
                        .thenCompose(copied -> worker.run(copy::close))
                        .thenCompose(closed -> inSteps(copy::readBack))
                        .thenCompose(checked -> worker.run(copy::finish)),
                sizeBytes -> {
                    space.grow(catalog.add(copy.index(), 0), sizeBytes);
                    // The journal takes spares one by one, so they are not all given up at once.
                    long spareFromNs = loop.nowNs();
                    for (DataFile source : sources) {
                        catalog.empty(source);
                        release(source);
                        source.shrunkNs = spareFromNs;
                        spareFromNs += tuning.settle().toNanos() / 2;
                    }
                    busy = false;
                    tend(overdue);
                },
                fullOrDamaged -> {
                    copy.damage.forEach(catalog::markDamaged);
                    sources.forEach(Regrouper::release);
                    loop.after(
                            worker.run(copy::discard).thenCompose(deleted -> {
                                if (!deleted) {
                                    catalog.adopt(copy.id, 0);
                                }
                                return loop.sleep(tuning.settle());
                            }),
                            () -> busy = false);
                });
    }

    private static void release(DataFile source) {
        source.pins--;
        source.rewriting = false;
    }

    private CompletableFuture<Done> inSteps(Callable<Boolean> step) {
        long startNs = loop.nowNs();
        return worker.run(step)
                .thenCompose(more -> loop.sleep(Duration.ofNanos(REST_FACTOR * (loop.nowNs() - startNs)))
                        .thenCompose(rested -> more ? inSteps(step) : Done.now()));
    }

    /**
     * Reads files into the page cache, in order. A step of a merge wants a block or so from each frame of each file,
     * and from the disk that would be a million small reads.
     */
    private final class Preload {
        private record Slice(long file, int from, int to) {}

        private final Deque<Slice> left = new ArrayDeque<>();

        Preload(List<DataFile> files) {
            for (DataFile file : files) {
                for (int from = 0; from < file.framesEnd; from += STEP_BYTES) {
                    left.add(new Slice(file.id, from, Math.min(file.framesEnd, from + STEP_BYTES)));
                }
            }
        }

        boolean step() throws IOException {
            Slice slice = left.poll();
            if (slice != null) {
                in.skim(disk, slice.file(), slice.from(), slice.to());
            }
            return !left.isEmpty();
        }
    }

    /** The new file. Only the worker touches it until it is finished. */
    private final class Copy {
        final List<Gather.Damage> damage = new ArrayList<>();

        private final long id;
        private final Deque<Gather.Want> left = new ArrayDeque<>();
        private final List<Extent> extents = new ArrayList<>();
        private final ExtentBuilder builder;
        /** It stays open while it is written, since its name could come to be another file's. */
        private Disk.@Nullable File draft;

        private int framesEnd = FileFrames.FIRST_AT;
        private int checkedTo = FileFrames.FIRST_AT;

        Copy(long id, List<Extent> sources) {
            this.id = id;
            this.builder = new ExtentBuilder(id, extents::add);
            sources.forEach(extent -> left.add(new Gather.Want(extent, extent.from, extent.to, false)));
        }

        FileIndex index() {
            return new FileIndex(id, framesEnd, true, extents);
        }

        /** Copies one frame's worth, and says whether more is left. Damage ends the copy: it would lack something. */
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
            if (!damage.isEmpty()) {
                throw Failure.unknown("a file that was being rewritten is damaged");
            }
            int position = framesEnd + FileFrames.HEADER_BYTES;
            for (Block block : blocks) {
                builder.add(block, position);
                position += block.size();
            }
            framesEnd = FileFrames.write(out, draft(), id, framesEnd, List.of(Block.join(blocks)));
            return !left.isEmpty();
        }

        private Disk.File draft() throws IOException {
            if (draft == null) {
                space.empties().reuseAs(DataFile.draftNameOf(id));
                draft = disk.openDirect(DataFile.draftNameOf(id));
            }
            return draft;
        }

        Done close() throws IOException {
            try (Disk.File file = draft()) {
                draft = null;
                index().write(out, file);
                return Done.DONE;
            }
        }

        /** Checks each block of a frame as the disk has it, and says whether more frames are left. */
        boolean readBack() throws IOException {
            try (Disk.File file = disk.openDirect(DataFile.draftNameOf(id))) {
                checkedTo = FileFrames.check(in, file, id, id, checkedTo, framesEnd);
                if (checkedTo < 0) {
                    throw Failure.unknown("a rewritten file does not read back");
                }
                return checkedTo < framesEnd;
            }
        }

        long finish() throws IOException {
            try (Disk.File file = disk.openDirect(DataFile.draftNameOf(id))) {
                index().releaseRuns();
                publish();
                return file.size();
            }
        }

        /** Returns false if the draft's name holds another file, which is kept under this one's id. */
        boolean discard() throws IOException {
            if (draft != null) {
                draft.close();
            }
            boolean deleted = space.empties().free(new Identity(DataFile.draftNameOf(id), id, true));
            if (!deleted) {
                publish();
            }
            return deleted;
        }

        private void publish() throws IOException {
            disk.rename(DataFile.draftNameOf(id), DataFile.nameOf(id));
            disk.syncFolder();
        }

        /** An extent larger than a step goes on in the next. */
        private void keepRest(Gather.Want want, Gather.Result result) {
            long reached = result.blocks().isEmpty()
                    ? want.from()
                    : result.blocks().getLast().nextOffset();
            if (reached < want.to()) {
                left.addFirst(new Gather.Want(want.extent(), reached, want.to(), false));
            }
        }
    }
}
