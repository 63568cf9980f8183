package dev.shardlog.metadata;

import dev.shardlog.cluster.Release;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * A running member's {@link Image}, in memory and in a file of {@link StoreFormat}.
 *
 * <p>A flush blocks the loop, because Raft may not go on before it. Rewriting the file, which takes as long as the
 * state is large, does not: a worker writes an image while flushes go on, and those made meanwhile are added at the end.
 * The same worker scrubs the file, and a rewrite from memory mends whatever it finds.
 */
final class MemberStore {
    static final String FILE = "metadata.log";

    private static final Logger LOG = LoggerFactory.getLogger(MemberStore.class);
    private static final String DRAFT = FILE + ".draft";
    private static final String REWRITTEN = FILE + ".next";

    private final Loop loop;
    private final Disk disk;
    private final Worker worker;
    private final long compactBytes;
    private final ImageBuilder image;
    private final FlushTimes flushTimes = new FlushTimes();
    private final List<Change> unflushed = new ArrayList<>();
    private Disk.File file;

    /** Counts the files that have had the name, so that work on an earlier one is dropped. */
    private int generation;

    private long size;
    private long rewrittenSize;
    private int nextMark;
    private boolean markUnsynced;
    private boolean installed;
    private boolean damaged;
    private long mends;
    private @Nullable List<byte[]> flushedDuringRewrite;

    /** Opens the file that {@link #write} has just made of {@code written}. */
    MemberStore(Loop loop, Disk disk, Worker worker, Image written, MetadataTuning tuning) throws IOException {
        this.loop = loop;
        this.disk = disk;
        this.worker = worker;
        this.compactBytes = tuning.compactBytes();
        this.image = new ImageBuilder(written, tuning.release());
        this.file = disk.open(FILE);
        this.size = file.size();
        this.rewrittenSize = size;
    }

    static StoreFormat.Contents read(Disk disk, Release release) throws IOException {
        if (!disk.list().contains(FILE)) {
            return new StoreFormat.Contents(Image.EMPTY, false);
        }
        try (Disk.File stored = disk.open(FILE);
                Arena arena = Arena.ofConfined()) {
            return StoreFormat.read(new SectorReader(stored, arena), release);
        }
    }

    /** Atomically and durably replaces whatever the disk held. */
    static void write(Disk disk, Image image) throws IOException {
        write(disk, DRAFT, image);
        disk.rename(DRAFT, FILE);
        disk.syncFolder();
    }

    private static void write(Disk disk, String name, Image image) throws IOException {
        try (Disk.File draft = disk.open(name)) {
            draft.truncate(0);
            StoreFormat.write(draft, image);
            draft.sync();
        }
    }

    /** It includes what has not been flushed. */
    Image image() {
        return image.image();
    }

    int term() {
        return image.term();
    }

    Image.Tip tip() {
        return image.tip();
    }

    List<Image.Entry> entriesAfter(long index) {
        return image.entriesAfter(index);
    }

    long size() {
        return size;
    }

    FlushTimes flushTimes() {
        return flushTimes;
    }

    /** Whether a scrub has found damage that is not mended yet. */
    boolean isDamaged() {
        return damaged;
    }

    /** How often a scrub has found damage. */
    long mends() {
        return mends;
    }

    void add(Change change) {
        image.apply(change);
        unflushed.add(change);
    }

    void addSnapshot(Image.Snapshot snapshot) {
        if (image.leadsTo(snapshot)) {
            image.fold(snapshot);
            unflushed.add(new Change.Fold(snapshot.index()));
        } else {
            image.install(snapshot);
            installed = true;
        }
    }

    void flush() throws IOException {
        if (installed) {
            // Another member's snapshot takes many frames, of which a power loss could keep any.
            write(disk, image());
            unflushed.clear();
            installed = false;
            reopen(FILE);
        }
        if (unflushed.isEmpty()) {
            return;
        }
        byte[] body = ImagePieces.encode(unflushed);
        unflushed.clear();
        long startNs = loop.nowNs();
        append(List.of(body));
        flushTimes.add(loop.nowNs() - startNs);
        if (flushedDuringRewrite != null) {
            flushedDuringRewrite.add(body);
        } else if (size - rewrittenSize > Math.max(compactBytes, rewrittenSize)) {
            rewrite();
        }
    }

    /** Reads the whole file back, past the page cache, and mends it if it is damaged or gone. */
    CompletableFuture<Done> scrub() {
        int scrubbed = generation;
        long durable = size;
        boolean syncs = markUnsynced;
        markUnsynced = false;
        return worker.run(() -> isSound(durable, syncs)).thenApply(sound -> {
            if (!sound && scrubbed == generation && flushedDuringRewrite == null) {
                LOG.warn("The file {} is damaged, and is written again from memory", FILE);
                damaged = true;
                mends++;
                orStop(() -> {
                    flush();
                    if (flushedDuringRewrite == null) {
                        rewrite();
                    }
                });
            }
            return Done.DONE;
        });
    }

    /** Drops what was not flushed, as a crash would. */
    void close() {
        generation++;
        orStop(file::close);
    }

    private boolean isSound(long durable, boolean syncs) throws IOException {
        try (Disk.File stored = disk.openDirect(FILE);
                Arena arena = Arena.ofConfined()) {
            if (syncs) {
                stored.sync(); // Otherwise the last mark would wait for the next flush.
            }
            return StoreFormat.isSound(new SectorReader(stored, arena), durable);
        }
    }

    /** All changes must have been taken from {@link #unflushed}, since the mark describes the image. */
    private void append(List<byte[]> bodies) throws IOException {
        for (byte[] body : bodies) {
            size = StoreFormat.append(file, size, body);
        }
        file.sync();
        byte[] mark = new StoreFormat.Mark(size, image.term(), image.tip()).encode();
        file.write(StoreFormat.Mark.offsetOf(nextMark), ByteBuffer.wrap(mark));
        nextMark = 1 - nextMark;
        markUnsynced = true;
    }

    private void rewrite() {
        Image flushed = image();
        int replaced = generation;
        List<byte[]> later = new ArrayList<>();
        flushedDuringRewrite = later;
        loop.when(
                worker.run(() -> {
                    write(disk, REWRITTEN, flushed);
                    return Done.DONE;
                }),
                done -> orStop(() -> {
                    if (replaced == generation) {
                        flush();
                    }
                    if (replaced == generation) {
                        reopen(REWRITTEN);
                        append(later);
                        disk.rename(REWRITTEN, FILE);
                        disk.syncFolder();
                    }
                }),
                loop::fail);
    }

    private void reopen(String name) throws IOException {
        file.close();
        file = disk.open(name);
        size = file.size();
        rewrittenSize = size;
        generation++;
        damaged = false;
        flushedDuringRewrite = null;
    }

    private interface DiskWork {
        void run() throws IOException;
    }

    private void orStop(DiskWork work) {
        try {
            work.run();
        } catch (IOException | Failure fatal) {
            loop.fail(fatal);
        }
    }
}
