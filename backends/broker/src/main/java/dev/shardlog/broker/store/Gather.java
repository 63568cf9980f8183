package dev.shardlog.broker.store;

import dev.shardlog.loglet.Block;
import dev.shardlog.runtime.Disk;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/**
 * Collects scattered blocks for several readers in one sweep over each file, so that small neighbouring blocks cost one
 * read between them. It checks every block that it returns. It belongs to one worker.
 */
final class Gather {
    /** Reading through a gap this small is cheaper than another read. */
    private static final int MAX_GAP_BYTES = 32 << 10;

    /**
     * Some offsets of an extent.
     *
     * @param extent a snapshot
     * @param direct whether its file is being overwritten past the page cache, and so must be read that way
     */
    record Want(Extent extent, long from, long to, boolean direct) {}

    /** Asks for the wants in order, until about {@code maxBytes} are collected. */
    record Job(List<Want> wants, int maxBytes) {}

    record Damage(Extent extent, OffsetSet offsets) {}

    /**
     * The undamaged blocks of a job, in order, and what is missing between them.
     *
     * @param neededBytes if there was no room for the job, and so nothing was read, what it takes; otherwise 0
     */
    record Result(List<Block> blocks, List<Damage> damage, long neededBytes) {}

    /** One run in its file. */
    private record Run(Want want, long from, long to, int position, int size) {}

    /** One run, and where its bytes go. */
    private record Piece(Want want, long from, long to, int position, byte[] bytes) {
        Piece(Run run) {
            this(run.want(), run.from(), run.to(), run.position(), new byte[run.size()]);
        }

        long file() {
            return want.extent().file;
        }

        long end() {
            return (long) position + bytes.length;
        }
    }

    private final Disk disk;
    private final PageReader in;
    private final Map<Long, Disk.File> opened = new TreeMap<>();

    Gather(Disk disk, int ioBytes) {
        this.disk = disk;
        this.in = new PageReader(ioBytes);
    }

    List<Result> run(List<Job> jobs) throws IOException {
        return run(jobs, Long.MAX_VALUE);
    }

    /** A job gets whole blocks, whatever it asks for. Those whose blocks do not fit in {@code roomBytes} together are left out. */
    List<Result> run(List<Job> jobs, long roomBytes) throws IOException {
        try {
            List<Result> results = new ArrayList<>();
            List<List<Piece>> plans = new ArrayList<>();
            long leftBytes = roomBytes;
            for (Job job : jobs) {
                List<Damage> damage = new ArrayList<>();
                List<Run> runs = plan(job, damage);
                long bytes = runs.stream().mapToLong(Run::size).sum();
                boolean fits = bytes <= leftBytes;
                leftBytes -= fits ? bytes : 0;
                results.add(new Result(new ArrayList<>(), damage, fits ? 0 : bytes));
                plans.add(fits ? runs.stream().map(Piece::new).toList() : List.of());
            }
            sweep(plans.stream()
                    .flatMap(List::stream)
                    .sorted(Comparator.comparingLong(Piece::file).thenComparingInt(Piece::position))
                    .toList());
            for (int job = 0; job < jobs.size(); job++) {
                for (Piece piece : plans.get(job)) {
                    check(piece, results.get(job));
                }
            }
            return results;
        } finally {
            for (Disk.File file : opened.values()) {
                file.close();
            }
            opened.clear();
        }
    }

    private List<Run> plan(Job job, List<Damage> damage) throws IOException {
        List<Run> pieces = new ArrayList<>();
        long bytes = 0;
        for (Want want : job.wants()) {
            Extent extent = want.extent();
            byte[] runs = FileIndex.runsOf(in, open(want), extent);
            if (runs == null) {
                damage.add(new Damage(extent, OffsetSet.of(extent.from, extent.to)));
                continue;
            }
            for (int run = 0; run < extent.runCount && Extent.offsetOf(runs, run) < want.to(); run++) {
                long to = run + 1 < extent.runCount ? Extent.offsetOf(runs, run + 1) : extent.to;
                if (to > want.from()) {
                    int size = Extent.sizeOf(runs, run);
                    pieces.add(new Run(want, Extent.offsetOf(runs, run), to, Extent.positionOf(runs, run), size));
                    bytes += size;
                    if (bytes >= job.maxBytes()) {
                        return pieces;
                    }
                }
            }
        }
        return pieces;
    }

    private void sweep(List<Piece> pieces) throws IOException {
        for (int first = 0; first < pieces.size(); ) {
            Piece head = pieces.get(first);
            long end = head.end();
            int after = first + 1;
            while (after < pieces.size()
                    && pieces.get(after).file() == head.file()
                    && pieces.get(after).position() <= end + MAX_GAP_BYTES) {
                end = Math.max(end, pieces.get(after++).end());
            }
            Disk.File file = open(head.want());
            for (Piece piece : pieces.subList(first, after)) {
                in.read(file, piece.position(), ByteBuffer.wrap(piece.bytes()), end);
            }
            first = after;
        }
    }

    private static void check(Piece piece, Result result) {
        Want want = piece.want();
        int at = 0;
        for (long offset = piece.from(); offset < Math.min(piece.to(), want.to()); ) {
            Block block = BlockMask.parse(piece.bytes(), at, want.extent().mask);
            if (block == null || block.offset() != offset || !block.segment().equals(want.extent().segment)) {
                result.damage().add(new Damage(want.extent(), OffsetSet.of(offset, piece.to())));
                return;
            }
            at += block.size();
            offset = block.nextOffset();
            if (offset > want.from()) {
                result.blocks().add(block);
            }
        }
    }

    private Disk.File open(Want want) throws IOException {
        long id = want.extent().file;
        Disk.File file = opened.get(id);
        if (file == null) {
            file = want.direct() ? disk.openDirect(DataFile.nameOf(id)) : disk.open(DataFile.nameOf(id));
            opened.put(id, file);
        }
        return file;
    }
}
