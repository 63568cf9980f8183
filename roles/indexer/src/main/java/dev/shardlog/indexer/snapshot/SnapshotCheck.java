package dev.shardlog.indexer.snapshot;

import static java.util.concurrent.CompletableFuture.completedFuture;

import dev.shardlog.bucket.ReadBack;
import dev.shardlog.cluster.Base;
import dev.shardlog.cluster.Bases;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.MemoryQueue;
import dev.shardlog.runtime.Worker;
import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Deque;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.CompletableFuture;

/** Reads a snapshot back from another bucket, as a download would. A pack has no checksum, so a file that fails names all of its packs. */
public final class SnapshotCheck {
    private final ReadBack copy;
    private final Worker worker;
    private final boolean prefersTwins;
    private final Set<String> unsound = new TreeSet<>();
    private final CompletableFuture<Done> checked = new CompletableFuture<>();

    private SnapshotCheck(ReadBack copy, Worker worker, boolean prefersTwins) {
        this.copy = copy;
        this.worker = worker;
        this.prefersTwins = prefersTwins;
    }

    /** A {@link ReadBack.SnapshotVerifier}. */
    public static CompletableFuture<Set<String>> unsound(String manifest, ReadBack copy, Worker worker) {
        return new SnapshotCheck(copy, worker, false).run(manifest);
    }

    /**
     * The same for every snapshot of a state that is not known to be damaged, and then for every base. A base may rest on its twins,
     * which a partition's snapshot does not read.
     */
    public static CompletableFuture<Set<String>> unsoundIn(ClusterState state, ReadBack copy, Worker worker) {
        Set<String> all = new TreeSet<>();
        CompletableFuture<?> checked = Done.now();
        for (String manifest : Snapshot.usableManifests(state).toList()) {
            checked = checked.thenCompose(before -> unsound(manifest, copy, worker))
                    .thenAccept(all::addAll);
        }
        for (Base base : Bases.of(state).all()) {
            checked = checked.thenCompose(before -> new SnapshotCheck(copy, worker, true).run(base.manifest()))
                    .thenAccept(keys -> keys.stream().flatMap(Twin::bothKeys).forEach(all::add));
        }
        return checked.thenApply(done -> all);
    }

    private CompletableFuture<Set<String>> run(String key) {
        copy.loop()
                .when(
                        get(key).thenApply(SnapshotManifest::decode),
                        manifest -> {
                            if (manifest.belongsAt(key)) {
                                readOn(manifest.files());
                            } else {
                                condemn(Set.of(key), Snapshot.unusable("it is another snapshot's"), List.of());
                            }
                        },
                        failure -> condemn(Set.of(key), failure, List.of()));
        return checked.thenApply(done -> unsound);
    }

    private CompletableFuture<byte[]> get(String key) {
        CompletableFuture<Optional<byte[]>> twin =
                prefersTwins ? Twin.read(copy.bucket(), key) : completedFuture(Optional.empty());
        return twin.thenCompose(found -> found.isPresent() ? completedFuture(found) : copy.get(key))
                .thenApply(found -> found.orElseThrow(() -> Snapshot.unusable("the store has no object " + key)));
    }

    /** A file in a pack that has to be copied again is left for the next check. */
    private void readOn(List<SnapshotManifest.Entry> files) {
        List<SnapshotManifest.Entry> due = files.stream()
                .filter(file -> !copy.hasPassed(pieceOf(file))
                        && Collections.disjoint(unsound, pieceOf(file).keys()))
                .toList();
        // It has one pack in hand at a time.
        PackReader reader = new PackReader(
                this::get,
                new MemoryQueue(copy.loop(), Integer.MAX_VALUE),
                worker,
                due,
                (file, bytes, at, length) -> {});
        readPack(reader, new ArrayDeque<>(reader.unread()));
    }

    /** @param open the files that have not been counted as passed, in the reader's order */
    private void readPack(PackReader reader, Deque<SnapshotManifest.Entry> open) {
        if (reader.isDone()) {
            checked.complete(Done.DONE);
            return;
        }
        copy.loop()
                .when(
                        reader.readPack().thenCompose(copy::rest),
                        rested -> {
                            notePassed(reader, open);
                            readPack(reader, open);
                        },
                        failure -> {
                            notePassed(reader, open);
                            condemn(pieceOf(open.getFirst()).keys(), failure, List.copyOf(open));
                        });
    }

    private void notePassed(PackReader reader, Deque<SnapshotManifest.Entry> open) {
        for (int unread = reader.unread().size(); open.size() > unread; ) {
            copy.pass(pieceOf(open.removeFirst()));
        }
    }

    private void condemn(Set<String> keys, Failure why, List<SnapshotManifest.Entry> left) {
        if (Snapshot.isLost(why)) {
            unsound.addAll(keys);
            readOn(left);
        } else {
            checked.completeExceptionally(why);
        }
    }

    private static ReadBack.Piece pieceOf(SnapshotManifest.Entry file) {
        return new ReadBack.Piece(new SnapshotManifest(List.of(file)).packKeys(), file.offset());
    }
}
