package dev.shardlog.indexer.snapshot;

import dev.shardlog.index.files.CheckedFolder;
import dev.shardlog.index.files.StagingFolder;
import dev.shardlog.index.store.IndexFiles;
import dev.shardlog.indexer.resources.IndexFolders;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.apache.lucene.store.ByteArrayDataInput;
import org.apache.lucene.store.IOContext;
import org.apache.lucene.store.IndexOutput;
import org.apache.lucene.util.IOUtils;
import org.jspecify.annotations.Nullable;

/**
 * Makes a folder hold exactly a snapshot. Files that are there already and verify are kept, so an attempt that fails,
 * or that a newer snapshot overtakes, is not wasted.
 */
public final class Download {
    private final SnapshotObjects objects;
    private final Worker worker;
    private final CheckedFolder folder;
    private @Nullable IndexOutput out;

    public Download(SnapshotObjects objects, Worker worker, CheckedFolder folder) {
        this.objects = objects;
        this.worker = worker;
        this.folder = folder;
    }

    /** @param staging what the folder writes through */
    public CompletableFuture<Done> run(Snapshot snapshot, IndexFolders disk, StagingFolder staging) {
        return objects.manifestOf(snapshot)
                .thenCompose(manifest -> fetch(worker.run(() -> keepWhatMatches(manifest, true))
                        .thenCompose(missing -> makeRoom(missing, disk, staging).thenApply(made -> missing))));
    }

    /** Adds a snapshot's files, and leaves the others in the folder. */
    public CompletableFuture<Done> add(SnapshotManifest manifest) {
        return fetch(worker.run(() -> keepWhatMatches(manifest, false)));
    }

    /** If the disk cannot hold both, the old files go first, once the new ones have been read through and found sound. */
    private CompletableFuture<Done> makeRoom(
            List<SnapshotManifest.Entry> missing, IndexFolders disk, StagingFolder staging) {
        long needed = missing.stream().mapToLong(entry -> entry.file().length()).sum();
        return worker.run(() -> staging.hidesAny() && disk.freeBytes() < needed)
                .thenCompose(cramped -> !cramped
                        ? Done.now()
                        : new PackReader(objects, worker, missing, (file, bytes, offset, length) -> {})
                                .readAll()
                                .thenCompose(sound -> worker.run(() -> {
                                    staging.deleteHidden();
                                    return Done.DONE;
                                })));
    }

    private CompletableFuture<Done> fetch(CompletableFuture<List<SnapshotManifest.Entry>> wanted) {
        return wanted.thenCompose(missing -> new PackReader(objects, worker, missing, this::write).readAll())
                .exceptionallyCompose(error -> worker.run(() -> {
                    IOUtils.closeWhileHandlingException(out);
                    throw Failure.of(error);
                }));
    }

    /** Returns the files that are missing. */
    private List<SnapshotManifest.Entry> keepWhatMatches(SnapshotManifest manifest, boolean alone) throws IOException {
        Set<String> kept = new HashSet<>(alone ? List.of() : List.of(folder.listAll()));
        List<SnapshotManifest.Entry> missing = new ArrayList<>();
        for (SnapshotManifest.Entry entry : manifest.files()) {
            if (IndexFiles.holds(folder, entry.file())) {
                kept.add(entry.file().name());
            } else {
                kept.remove(entry.file().name());
                missing.add(entry);
            }
        }
        IndexFiles.keepOnly(folder, kept);
        return missing;
    }

    private void write(IndexFiles.Identity file, byte[] bytes, int offset, int length) throws IOException {
        IndexOutput output = out != null ? out : folder.createOutput(file.name(), IOContext.DEFAULT);
        out = output;
        // A file's stream keeps the last array that it was given, which must not be a whole pack.
        output.copyBytes(new ByteArrayDataInput(bytes, offset, length), length);
        if (output.getFilePointer() == file.length()) {
            out = null;
            output.close();
            folder.sync(List.of(file.name()));
        }
    }
}
