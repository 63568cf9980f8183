package dev.shardlog.indexer.snapshot;

import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.MemoryQueue;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.zip.CRC32;

/** Takes some of a snapshot's files out of their packs, a pack at a time, and checks each file on its way. */
public final class PackReader {
    /** Takes the files' bytes in order. */
    public interface Sink {
        void write(IndexFiles.Identity file, byte[] bytes, int offset, int length) throws IOException;

        /** Sees each pack before its files' bytes. */
        default void begin(String key, byte[] pack) {}
    }

    /** A pack that has been asked for, and its room on the heap. */
    private record Fetch(CompletableFuture<byte[]> pack, MemoryQueue.Grant room) {
        void abandon() {
            var _ = pack.whenComplete((bytes, error) -> room.release());
        }
    }

    private static final int PACKS_AT_ONCE = 4;

    private final Function<String, CompletableFuture<byte[]>> packs;
    private final MemoryQueue packRoom;
    private final Worker worker;
    private final Sink sink;
    private final Deque<SnapshotManifest.Entry> unread = new ArrayDeque<>();
    private final Map<String, Fetch> ahead = new LinkedHashMap<>();
    private final CRC32 checksum = new CRC32();
    private long lastEightBytes;
    private long readOfFile;

    public PackReader(SnapshotObjects objects, Worker worker, List<SnapshotManifest.Entry> files, Sink sink) {
        this(objects::get, objects.packRoom(), worker, files, sink);
    }

    /** @param packs gets a pack by its key */
    PackReader(
            Function<String, CompletableFuture<byte[]>> packs,
            MemoryQueue packRoom,
            Worker worker,
            List<SnapshotManifest.Entry> files,
            Sink sink) {
        this.packs = packs;
        this.packRoom = packRoom;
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
        return readPack(PACKS_AT_ONCE).thenCompose(bytes -> readAll());
    }

    /** The keys of the next packs, each with the most bytes that it has. */
    private Map<String, Integer> upcoming(int count) {
        Map<String, Integer> keys = new LinkedHashMap<>();
        long at = readOfFile;
        for (SnapshotManifest.Entry entry : unread) {
            for (; at < entry.file().length(); at += entry.packBytes() - (entry.offset() + at) % entry.packBytes()) {
                keys.put(entry.packAt(at), entry.packBytes());
                if (keys.size() == count) {
                    return keys;
                }
            }
            at = 0;
        }
        return keys;
    }

    /** Returns the pack's size. After a failure, the reader is of no more use. */
    public CompletableFuture<Integer> readPack() {
        return readPack(1);
    }

    /** It waits for room only while it has none, so readers cannot block each other for good. */
    private CompletableFuture<Integer> readPack(int atOnce) {
        String key = nextKey();
        Fetch asked = ahead.remove(key);
        CompletableFuture<Fetch> turn = asked != null
                ? CompletableFuture.completedFuture(asked)
                : packRoom.take(unread.getFirst().packBytes()).thenApply(room -> new Fetch(packs.apply(key), room));
        return turn.thenCompose(next -> {
            upcoming(atOnce).entrySet().stream()
                    .skip(1)
                    .forEach(later -> fetchIfRoom(later.getKey(), later.getValue()));
            return next.pack()
                    .thenCompose(pack -> worker.run(() -> unpack(key, pack)))
                    .whenComplete((bytes, error) -> {
                        next.room().release();
                        if (error != null || isDone() || !ahead.containsKey(nextKey())) {
                            ahead.values().forEach(Fetch::abandon);
                            ahead.clear();
                        }
                    });
        });
    }

    private void fetchIfRoom(String key, int bytes) {
        MemoryQueue.Grant room = ahead.containsKey(key) ? null : packRoom.tryTake(bytes);
        if (room != null) {
            ahead.put(key, new Fetch(packs.apply(key), room));
        }
    }

    private int unpack(String key, byte[] pack) throws IOException {
        sink.begin(key, pack);
        while (!isDone() && nextKey().equals(key)) {
            readPiece(unread.getFirst(), key, pack);
        }
        return pack.length;
    }

    private String nextKey() {
        return unread.getFirst().packAt(readOfFile);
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
