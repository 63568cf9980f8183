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
    private final Deque<IndexFiles.Identity> unsent = new ArrayDeque<>();
    private final Deque<IndexFiles.Identity> reused = new ArrayDeque<>();
    private final List<String> keys = new ArrayList<>();
    private final long totalBytes;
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
        long offset = 0;
        for (IndexFiles.Identity file : pin.files()) {
            SnapshotManifest.Entry entry = stored.get(file);
            if (entry == null) {
                entry = new SnapshotManifest.Entry(file, name, around.tuning().packBytes(), offset);
                unsent.add(file);
                offset += file.length();
            } else {
                reused.add(file);
            }
            entries.add(entry);
        }
        this.totalBytes = offset;
        this.manifest = new SnapshotManifest(entries, manifestKey());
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
        return checkReused().thenCompose(sound -> sendFrom(0)).whenComplete((done, error) -> {
            reused.forEach(this::unpin);
            unsent.forEach(this::unpin);
        });
    }

    private void unpin(IndexFiles.Identity file) {
        replica.store().unpin(new IndexStore.Pin(pin.positions(), pin.documents(), List.of(file)));
    }

    /** A replica whose disk has begun to fail is rebuilt before it is trusted with a snapshot. */
    private CompletableFuture<Done> checkReused() {
        return reused.isEmpty()
                ? Done.now()
                : replica.run(around.chores(), () -> finishFirst(reused)).thenCompose(sound -> checkReused());
    }

    /** Cleanup will trust this snapshot, so local damage must not get into it. */
    private Done finishFirst(Deque<IndexFiles.Identity> files) throws IOException {
        IndexFiles.Identity file = files.getFirst();
        if (!IndexFiles.holds(replica.store().folder(), file)) {
            throw new CorruptIndexException("it fails its checksum", file.name());
        }
        unpin(files.removeFirst());
        return Done.DONE;
    }

    private CompletableFuture<Done> sendFrom(long number) {
        int packBytes = around.tuning().packBytes();
        long left = totalBytes - number * packBytes;
        if (left <= 0) {
            return checkInherited().thenCompose(stored -> put(manifestKey(), manifest.encode()));
        }
        return replica.run(around.chores(), () -> fill(new byte[(int) Math.min(left, packBytes)]))
                .thenCompose(pack -> put(SnapshotManifest.packKey(name, number), pack))
                .thenCompose(sent -> sendFrom(number + 1));
    }

    /** Cleanup will trust this snapshot, so the older objects that it needs must still be there at its end. */
    private CompletableFuture<Done> checkInherited() {
        SnapshotManifest inherited = new SnapshotManifest(manifest.files().stream()
                .filter(entry -> !entry.upload().equals(name))
                .toList());
        return objects.requireAll(inherited.packKeys());
    }

    private byte[] fill(byte[] pack) throws IOException {
        Directory folder = replica.store().folder();
        for (int filled = 0; filled < pack.length; ) {
            IndexFiles.Identity file = unsent.getFirst();
            int length = (int) Math.min(pack.length - filled, file.length() - sentOfFile);
            try (IndexInput in = folder.openInput(file.name(), IOContext.READONCE)) {
                in.seek(sentOfFile);
                in.readBytes(pack, filled, length);
            }
            filled += length;
            sentOfFile += length;
            if (sentOfFile == file.length()) {
                finishFirst(unsent);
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
