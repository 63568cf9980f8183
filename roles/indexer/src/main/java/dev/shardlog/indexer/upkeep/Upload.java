package dev.shardlog.indexer.upkeep;

import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.indexer.replica.Replica;
import dev.shardlog.indexer.resources.IndexerContext;
import dev.shardlog.indexer.snapshot.SnapshotManifest;
import dev.shardlog.indexer.snapshot.SnapshotObjects;
import dev.shardlog.runtime.Done;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import org.apache.lucene.index.CorruptIndexException;
import org.apache.lucene.store.Directory;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexInput;

/** Puts a pinned commit into the bucket, one pack at a time, and then its manifest. It unpins each file once it is done with it. */
final class Upload {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(200);
    private static final int ATTEMPTS_PER_OBJECT = 5;

    private final IndexerContext around;
    private final SnapshotObjects objects;
    private final Replica replica;
    private final IndexStore.Pin pin;
    private final String name;
    private final SnapshotManifest manifest;
    private final Deque<SnapshotManifest.Entry> unsent = new ArrayDeque<>();
    private final Deque<IndexFiles.Identity> reused = new ArrayDeque<>();
    private final List<String> keys = new ArrayList<>();
    private final long totalBytes;

    /** The length of the stream that the small files share. */
    private final long sharedBytes;

    private long sentOfFile;

    /** @param name the start of its objects' keys, never used before */
    Upload(
            IndexerContext around,
            SnapshotObjects objects,
            Replica replica,
            String name,
            IndexStore.Pin pin,
            SnapshotManifest previous) {
        this.objects = objects;
        this.around = around;
        this.replica = replica;
        this.pin = pin;
        this.name = name;
        Map<IndexFiles.Identity, SnapshotManifest.Entry> stored = new HashMap<>();
        previous.files().forEach(entry -> stored.put(entry.file(), entry));
        List<SnapshotManifest.Entry> entries = new ArrayList<>();
        int packBytes = around.tuning().packBytes();
        long offset = 0;
        for (IndexFiles.Identity file : pin.files()) {
            SnapshotManifest.Entry entry = stored.get(file);
            if (entry != null) {
                reused.add(file);
            } else if (file.length() >= packBytes) {
                entry = new SnapshotManifest.Entry(file, SnapshotManifest.streamOf(name, entries.size()), packBytes, 0);
            } else {
                entry = new SnapshotManifest.Entry(file, name, packBytes, offset);
                offset += file.length();
            }
            entries.add(entry);
        }
        entries.stream()
                .filter(this::isOwn)
                .sorted(Comparator.comparing(SnapshotManifest.Entry::upload))
                .forEach(unsent::add);
        this.sharedBytes = offset;
        this.totalBytes =
                unsent.stream().mapToLong(entry -> entry.file().length()).sum();
        this.manifest = new SnapshotManifest(entries, manifestKey());
    }

    private boolean isOwn(SnapshotManifest.Entry entry) {
        return entry.upload().startsWith(name);
    }

    /** Whether its packs hold nothing but its own files. */
    boolean isRenewal() {
        return manifest.files().stream().allMatch(entry -> isOwn(entry) || entry.isAlone());
    }

    String manifestKey() {
        return SnapshotManifest.keyOf(name);
    }

    long totalBytes() {
        return totalBytes;
    }

    /** Those that it has tried to put. */
    List<String> keys() {
        return keys;
    }

    CompletableFuture<Done> run() {
        return checkReused().thenCompose(sound -> sendNext()).whenComplete((done, error) -> {
            reused.forEach(this::unpin);
            unsent.forEach(entry -> unpin(entry.file()));
        });
    }

    private void unpin(IndexFiles.Identity file) {
        replica.store().unpin(new IndexStore.Pin(pin.positions(), pin.documents(), List.of(file)));
    }

    /** A replica whose disk has begun to fail is rebuilt before it is trusted with a snapshot. */
    private CompletableFuture<Done> checkReused() {
        return reused.isEmpty()
                ? Done.now()
                : replica.run(around.chores(), () -> checkFirstReused()).thenCompose(sound -> checkReused());
    }

    private Done checkFirstReused() throws IOException {
        check(reused.getFirst());
        unpin(reused.removeFirst());
        return Done.DONE;
    }

    /** Cleanup will trust this snapshot, so local damage must not get into it. */
    private void check(IndexFiles.Identity file) throws IOException {
        if (!IndexFiles.holds(replica.store().folder(), file)) {
            throw new CorruptIndexException("it fails its checksum", file.name());
        }
    }

    private CompletableFuture<Done> sendNext() {
        SnapshotManifest.Entry next = unsent.peekFirst();
        if (next == null) {
            return checkInherited().thenCompose(stored -> put(manifestKey(), manifest.encode()));
        }
        String key = next.packAt(sentOfFile);
        long left = (next.isAlone() ? next.file().length() : sharedBytes - next.offset()) - sentOfFile;
        return replica.run(around.chores(), () -> fill(new byte[(int) Math.min(left, next.packBytes())]))
                .thenCompose(pack -> put(key, pack))
                .thenCompose(sent -> sendNext());
    }

    /** Cleanup will trust this snapshot, so the older objects that it needs must still be there at its end. */
    private CompletableFuture<Done> checkInherited() {
        SnapshotManifest inherited = new SnapshotManifest(
                manifest.files().stream().filter(entry -> !isOwn(entry)).toList());
        return objects.requireAll(inherited.packKeys());
    }

    private byte[] fill(byte[] pack) throws IOException {
        Directory folder = replica.store().folder();
        for (int filled = 0; filled < pack.length; ) {
            IndexFiles.Identity file = unsent.getFirst().file();
            int length = (int) Math.min(pack.length - filled, file.length() - sentOfFile);
            try (IndexInput in = folder.openInput(file.name(), IOContext.READONCE)) {
                in.seek(sentOfFile);
                in.readBytes(pack, filled, length);
            }
            filled += length;
            sentOfFile += length;
            if (sentOfFile == file.length()) {
                check(file);
                unpin(unsent.removeFirst().file());
                sentOfFile = 0;
            }
        }
        return pack;
    }

    private CompletableFuture<Done> put(String key, byte[] contents) {
        keys.add(key);
        AtomicInteger attempts = new AtomicInteger();
        return around.loop().retry(RETRY_PAUSE, () -> attempts.incrementAndGet() < ATTEMPTS_PER_OBJECT, () -> {
            around.uploadedBytes().add(contents.length);
            return around.bucket().put(key, contents);
        });
    }
}
