package dev.shardlog.cluster.backends;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Burst;
import dev.shardlog.runtime.Disk;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Trigger;
import dev.shardlog.runtime.Worker;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;

/** Makes a node a {@link Witness}. Its notes need no metadata, and all notes that arrive during one sync share the next. */
public final class DiskWitness implements Witness {
    private static final int MAX_WAITING = 4096;
    private static final Duration MARK_PAUSE = Duration.ofSeconds(5);

    private final Loop loop;
    private final String name;
    private final Worker worker;
    private final Burst burst;
    private final WitnessFiles files;
    private final DurableEnds ends;
    private int waiting;

    /** Answers all notes that the next sync will cover. */
    private CompletableFuture<Synced> next = new CompletableFuture<>();

    private boolean syncing;
    private final boolean hadCaughtUp;
    private boolean hasCaughtUp;

    public DiskWitness(Loop loop, Network network, String name, Disk disk) {
        this.loop = loop;
        this.name = name;
        this.worker = loop.worker("witness");
        this.burst = new Burst(new Trigger(loop, Duration.ZERO, this::sync));
        this.files = new WitnessFiles(disk);
        try {
            this.ends = files.load();
            this.hadCaughtUp = files.hasCaughtUp();
        } catch (IOException fatal) {
            throw new UncheckedIOException(fatal);
        }
        network.serve(Note.class, told -> {
            requireNamed(told.witness());
            return note(told.ends());
        });
        network.serve(Ask.class, asked -> {
            requireNamed(asked.witness());
            return completedFuture(new Noted(ends.only(asked.shards()).encode(), !hadCaughtUp && !hasCaughtUp));
        });
    }

    /** From now on, reports the writes that it has noted and a takeover has not found. Call it on the metadata's loop, before the node joins. */
    public void auditWith(Loop metadataLoop, Metadata metadata) {
        var _ = new NoteAudit(metadataLoop, metadata, name, loop, ends);
        if (!hadCaughtUp) {
            metadataLoop.detach(new NewDiskWatch(metadataLoop, metadata, name)
                    .caughtUp.thenRun(() -> loop.execute(this::markCaughtUp)));
        }
    }

    private void markCaughtUp() {
        hasCaughtUp = true;
        loop.when(worker.run(files::markCaughtUp), marked -> {}, full -> loop.schedule(MARK_PAUSE, this::markCaughtUp));
    }

    /** A node at another's old address must not count twice. */
    private void requireNamed(String meant) {
        if (!meant.equals(name)) {
            throw Failure.retryable("this is " + name + ", not " + meant);
        }
    }

    @Override
    public CompletableFuture<Synced> note(byte[] told) {
        if (waiting >= MAX_WAITING) {
            return failedFuture(new Failure(Failure.Kind.OVERLOADED, "the disk of " + name + " is slow"));
        }
        ends.raise(told);
        waiting++;
        burst.add(next, syncing);
        return next;
    }

    private void sync() {
        if (syncing || waiting == 0) {
            return;
        }
        syncing = true;
        CompletableFuture<Synced> served = next;
        next = new CompletableFuture<>();
        waiting = 0;
        byte[] all = ends.encode();
        loop.when(
                worker.run(() -> files.store(all)).whenComplete((done, failure) -> {
                    syncing = false;
                    sync();
                }),
                done -> served.complete(new Synced()),
                served::completeExceptionally);
    }
}
