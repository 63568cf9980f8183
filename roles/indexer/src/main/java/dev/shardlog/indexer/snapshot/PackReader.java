package dev.shardlog.indexer.snapshot;

import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.zip.CRC32;

/** Takes some of a snapshot's files out of their packs, a pack at a time, and checks each file on its way. */
public final class PackReader {
    /** Takes the files' bytes in order. */
    public interface Sink {
        void write(IndexFiles.Identity file, byte[] bytes, int offset, int length) throws IOException;
    }

    private static final int PACKS_AT_ONCE = 4;

    private final SnapshotObjects objects;
    private final Worker worker;
    private final Sink sink;
    private final Deque<SnapshotManifest.Entry> unread = new ArrayDeque<>();
    private final Map<String, CompletableFuture<byte[]>> ahead = new HashMap<>();
    private final CRC32 checksum = new CRC32();
    private long lastEightBytes;
    private long readOfFile;

    public PackReader(SnapshotObjects objects, Worker worker, List<SnapshotManifest.Entry> files, Sink sink) {
        this.objects = objects;
        this.worker = worker;
        this.sink = sink;
        files.stream()
                .sorted(Comparator.comparing(SnapshotManifest.Entry::upload)
                        .thenComparingLong(SnapshotManifest.Entry::offset))
                .forEach(unread::add);
    }

    public boolean isDone() {
        return unread.isEmpty();
    }

    /** The files that have not been read to their ends, starting with the one that is being read. */
    public List<SnapshotManifest.Entry> unread() {
        return List.copyOf(unread);
    }

    /** Keeps several packs on their way, since one request to a bucket is far slower than a disk or a network. */
    CompletableFuture<Done> readAll() {
        if (isDone()) {
            return Done.now();
        }
        upcoming().forEach(key -> ahead.computeIfAbsent(key, objects::get));
        return readPack().thenCompose(bytes -> readAll());
    }

    private Set<String> upcoming() {
        Set<String> keys = new LinkedHashSet<>();
        long at = readOfFile;
        for (SnapshotManifest.Entry entry : unread) {
            for (; at < entry.file().length(); at += entry.packBytes() - (entry.offset() + at) % entry.packBytes()) {
                if (keys.add(entry.packAt(at)) && keys.size() == PACKS_AT_ONCE) {
                    return keys;
                }
            }
            at = 0;
        }
        return keys;
    }

    /** Returns the pack's size. After a failure, the reader is of no more use. */
    public CompletableFuture<Integer> readPack() {
        String key = unread.getFirst().packAt(readOfFile);
        CompletableFuture<byte[]> asked = ahead.remove(key);
        return (asked != null ? asked : objects.get(key))
                .thenCompose(pack -> worker.run(() -> {
                    while (!isDone() && unread.getFirst().packAt(readOfFile).equals(key)) {
                        readPiece(unread.getFirst(), key, pack);
                    }
                    return pack.length;
                }));
    }

    private void readPiece(SnapshotManifest.Entry entry, String key, byte[] pack) throws IOException {
        IndexFiles.Identity file = entry.file();
        int start = (int) ((entry.offset() + readOfFile) % entry.packBytes());
        int length = (int) Math.min(entry.packBytes() - start, file.length() - readOfFile);
        if (start + length > pack.length) {
            throw Snapshot.unusable("snapshot object " + key + " is too short");
        }
        // A Lucene file ends with the checksum of all that comes before.
        int covered = Math.clamp(file.length() - Long.BYTES - readOfFile, 0, length);
        checksum.update(pack, start, covered);
        for (int at = start + covered; at < start + length; at++) {
            lastEightBytes = (lastEightBytes << Byte.SIZE) | Byte.toUnsignedInt(pack[at]);
        }
        readOfFile += length;
        boolean whole = readOfFile == file.length();
        if (whole && (checksum.getValue() != file.checksum() || lastEightBytes != file.checksum())) {
            throw Snapshot.unusable(file.name() + " of snapshot " + entry.upload() + " fails its checksum");
        }
        sink.write(file, pack, start, length);
        if (whole) {
            unread.removeFirst();
            checksum.reset();
            readOfFile = 0;
        }
    }
}
