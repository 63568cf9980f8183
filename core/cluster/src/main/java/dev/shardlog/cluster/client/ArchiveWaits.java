package dev.shardlog.cluster.client;

import dev.shardlog.cluster.ArchiveCommand;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Holds back what must not happen until a recovery would find a version of the metadata. */
public final class ArchiveWaits {
    private static final Duration BEFORE_DEBT = Duration.ofSeconds(1);

    private final Loop loop;
    private final Metadata metadata;
    private final NavigableMap<Long, CompletableFuture<Done>> waiting = new TreeMap<>();

    /** The answers that wait for one change of the names share one attempt. */
    private long namesVersion;

    private CompletableFuture<Done> namesSettled = Done.now();

    public ArchiveWaits(Loop loop, Metadata metadata) {
        this.loop = loop;
        this.metadata = metadata;
        metadata.onChange(() -> {
            while (!waiting.isEmpty() && isArchived(waiting.firstKey())) {
                waiting.pollFirstEntry().getValue().complete(Done.DONE);
            }
        });
    }

    /** Completes once a version is archived, or fails transiently within {@code patience}. */
    public CompletableFuture<Done> archived(long version, Duration patience) {
        if (isArchived(version)) {
            return Done.now();
        }
        CompletableFuture<Done> reached = waiting.computeIfAbsent(version, first -> new CompletableFuture<>());
        loop.schedule(patience, () -> {
            if (waiting.remove(version, reached)) {
                reached.completeExceptionally(Failure.retryable("the metadata's archive in the bucket is behind"));
            }
        });
        return reached;
    }

    /** Completes once a version is archived. If that takes over a second, it commits a debt instead. */
    public CompletableFuture<Done> archivedOrOwed(long version) {
        return isExcused(version)
                ? Done.now()
                : archived(version, BEFORE_DEBT)
                        .exceptionallyCompose(late -> isExcused(version)
                                ? Done.now()
                                : metadata.commit(new ArchiveCommand.Owe(version))
                                        .thenApply(owed -> Done.DONE));
    }

    /**
     * As {@link #archivedOrOwed}, for the latest {@linkplain ArchiveState#namesVersion change of names}. Without a leader
     * neither can be had, and writes must go on, so it then fails only a request during which that change was made.
     *
     * @param arrivedAt this node's version of the metadata when the request came
     */
    public CompletableFuture<Done> beforeAnswer(long arrivedAt) {
        long version = ArchiveState.namesVersion(metadata.state());
        if (version != namesVersion) {
            namesVersion = version;
            namesSettled = archivedOrOwed(version);
        }
        return namesSettled.exceptionally(error -> {
            if (version > arrivedAt) {
                throw Failure.unknown("the request may rest on metadata that could not be archived: "
                        + Failure.of(error).getMessage());
            }
            return Done.DONE;
        });
    }

    private boolean isArchived(long version) {
        return ArchiveState.of(metadata.state()).covers(version);
    }

    private boolean isExcused(long version) {
        ClusterState state = metadata.state();
        return !ArchiveState.isKept(state) || ArchiveState.debt(state) >= version;
    }
}
