package dev.shardlog.metadata;

import dev.shardlog.metadata.Image.Snapshot;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Worker;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * A running member's {@link Image}, in memory and in a file of {@link StoreFormat}.
 *
 * <p>A flush blocks the loop, because Raft may not go on before it. Rewriting the file, which takes as long as the
 * state is large, does not: a worker writes an image while flushes go on, and those made meanwhile are added at the end.
 */
final class MemberStore {
    static final String FILE = "metadata.log";
    private static final String REWRITTEN = FILE + ".next";

    private final Loop loop;
    private final Disk disk;
    private final Worker rewriter;
    private final long compactBytes;
    private final ImageBuilder image;
    private final List<Change> unflushed = new ArrayList<>();
    private Disk.File file;
    private long size;
    private long rewrittenSize;
    private long lastFlushNs;
    private @Nullable ByteArrayOutputStream flushedDuringRewrite;

    /** Opens the file that {@link #write} has just made of {@code written}. */
    MemberStore(Loop loop, Disk disk, Image written, long compactBytes) throws IOException {
        this.loop = loop;
        this.disk = disk;
        this.rewriter = loop.worker("metadata-rewrite");
        this.compactBytes = compactBytes;
        this.image = new ImageBuilder(written);
        this.file = disk.open(FILE);
        this.size = file.size();
        this.rewrittenSize = size;
    }

    static StoreFormat.Contents read(Disk disk) throws IOException {
        if (!disk.list().contains(FILE)) {
            return new StoreFormat.Contents(Image.EMPTY, false);
        }
        try (Disk.File stored = disk.open(FILE)) {
            ByteBuffer bytes = ByteBuffer.allocate(Math.toIntExact(stored.size()));
            stored.read(0, bytes);
            return StoreFormat.read(bytes.array());
        }
    }

    /** Atomically and durably replaces whatever the disk held. */
    static void write(Disk disk, Image image) throws IOException {
        disk.replace(FILE, StoreFormat.file(image));
    }

    /** It includes what has not been flushed. */
    Image image() {
        return image.image();
    }

    int term() {
        return image.term();
    }

    /** How long the latest flush took. */
    long lastFlushNs() {
        return lastFlushNs;
    }

    void add(Change change) {
        image.apply(change);
        unflushed.add(change);
    }

    void addSnapshot(Snapshot snapshot) {
        if (image.leadsTo(snapshot)) {
            image.fold(snapshot);
            unflushed.add(new Change.Fold(snapshot.index()));
        } else {
            add(new Change.Install(snapshot));
        }
    }

    void flush() throws IOException {
        if (unflushed.isEmpty()) {
            return;
        }
        byte[] frame = StoreFormat.frame(unflushed);
        unflushed.clear();
        long startNs = loop.nowNs();
        append(frame);
        lastFlushNs = loop.nowNs() - startNs;
        if (flushedDuringRewrite != null) {
            flushedDuringRewrite.writeBytes(frame);
        } else if (size - rewrittenSize > Math.max(compactBytes, rewrittenSize)) {
            rewrite();
        }
    }

    private void append(byte[] frames) throws IOException {
        file.write(size, ByteBuffer.wrap(frames));
        file.sync();
        size += frames.length;
    }

    private void rewrite() {
        Image flushed = image();
        ByteArrayOutputStream later = new ByteArrayOutputStream();
        flushedDuringRewrite = later;
        loop.when(
                rewriter.run(() -> {
                    disk.replace(REWRITTEN, StoreFormat.file(flushed));
                    return Done.DONE;
                }),
                done -> switchToRewritten(later.toByteArray()),
                loop::fail);
    }

    private void switchToRewritten(byte[] laterFrames) {
        try {
            file.close();
            file = disk.open(REWRITTEN);
            size = file.size();
            rewrittenSize = size;
            append(laterFrames);
            disk.rename(REWRITTEN, FILE);
            disk.syncFolder();
            flushedDuringRewrite = null;
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
    }
}
