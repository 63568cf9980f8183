package dev.shardlog.indexer;

import dev.shardlog.bucket.Bucket;
import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Makes a folder hold exactly a snapshot. Files that are there already and verify are kept, so an attempt that fails,
 * or that a newer snapshot overtakes, is not wasted.
 */
final class Download {
    private final Bucket bucket;
    private final Worker lane;
    private final CheckedFolder folder;
    private final Deque<SnapshotManifest.Entry> missing = new ArrayDeque<>();
    private @Nullable IndexOutput out;

    Download(Bucket bucket, Worker lane, CheckedFolder folder) {
        this.bucket = bucket;
        this.lane = lane;
        this.folder = folder;
    }

    CompletableFuture<Done> run(Snapshot snapshot) {
        return SnapshotManifest.fetch(bucket, snapshot)
                .thenCompose(manifest -> lane.run(() -> plan(manifest)))
                .thenCompose(this::fetch)
                .exceptionallyCompose(error -> lane.run(() -> {
                    IOUtils.closeWhileHandlingException(out);
                    throw Failure.of(error);
                }));
    }

    private Optional<String> plan(SnapshotManifest manifest) throws IOException {
        Set<String> kept = new HashSet<>();
        List<SnapshotManifest.Entry> inStreamOrder = manifest.files().stream()
                .sorted(Comparator.comparing(SnapshotManifest.Entry::upload)
                        .thenComparingLong(SnapshotManifest.Entry::offset))
                .toList();
        for (SnapshotManifest.Entry entry : inStreamOrder) {
            if (IndexFiles.holds(folder, entry.file())) {
                kept.add(entry.file().name());
            } else {
                missing.add(entry);
            }
        }
        IndexFiles.keepOnly(folder, kept);
        return nextPack();
    }

    private CompletableFuture<Done> fetch(Optional<String> key) {
        if (key.isEmpty()) {
            return Done.now();
        }
        return SnapshotManifest.require(bucket, key.get())
                .thenCompose(pack -> lane.run(() -> unpack(key, pack)))
                .thenCompose(this::fetch);
    }

    private Optional<String> unpack(Optional<String> key, byte[] pack) throws IOException {
        while (nextPack().equals(key)) {
            SnapshotManifest.Entry entry = missing.getFirst();
            IndexFiles.Identity file = entry.file();
            IndexOutput output = out != null ? out : folder.createOutput(file.name(), IOContext.DEFAULT);
            out = output;
            int start = (int) ((entry.offset() + output.getFilePointer()) % entry.packBytes());
            int length = (int) Math.min(entry.packBytes() - start, file.length() - output.getFilePointer());
            if (start + length > pack.length) {
                throw Snapshot.unusable("snapshot object " + key.orElseThrow() + " is too short");
            }
            output.writeBytes(pack, start, length);
            if (output.getFilePointer() == file.length()) {
                out = null;
                output.close();
                folder.sync(List.of(file.name()));
                if (!IndexFiles.holds(folder, file)) {
                    throw Snapshot.unusable(file.name() + " of snapshot " + entry.upload() + " fails its checksum");
                }
                missing.removeFirst();
            }
        }
        return nextPack();
    }

    private Optional<String> nextPack() {
        long written = out == null ? 0 : out.getFilePointer();
        return Optional.ofNullable(missing.peekFirst()).map(entry -> entry.packAt(written));
    }
}
