package dev.shardlog.indexer.segments;

import dev.shardlog.cluster.Partition;
import dev.shardlog.index.store.IndexStore;
import dev.shardlog.index.store.StoredSegment;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.concurrent.Callable;
import java.util.concurrent.CompletableFuture;

/** What {@link Indexing} needs of the open copy that it serves. Positions are by slot, and nobody changes an array of them. */
public interface LocalCopy {
    Partition partition();

    IndexStore store();

    long[] applied();

    long[] searchable();

    Frontier frontier();

    /** Whether it has stopped reading ahead in the log, until some pending text is in a segment. */
    boolean isFull();

    /** Whether it has so much pending text that it applies nothing, even for a segment that has arrived, and is installing none. */
    boolean isJammed();

    boolean hasCaughtUp();

    boolean isBehind();

    /** Whether every write that was acknowledged so long ago is searchable. */
    boolean isWithin(Duration staleness);

    /** Whether the node is short of memory for the fields of segments, so that it must choose its own. */
    boolean isCramped();

    /** Takes room for the fields of a peer's segment, if there is any. */
    boolean expectFields(int fields);

    /** Gives that back, once the segment is open or given up. */
    void endExpecting(int fields);

    /** Runs a task on its files. Trouble with them ends the copy, and the task then fails. */
    <T> CompletableFuture<T> run(Worker worker, Callable<T> task);

    /** Takes over the caller's reference, and completes once the store has the segment. */
    CompletableFuture<Done> install(StoredSegment segment);

    /** Writes a checkpoint, whose files stay until {@link #unpin}. */
    CompletableFuture<IndexStore.Pin> pin();

    void unpin(IndexStore.Pin pin);

    void assign(Duties duties);
}
