package dev.shardlog.cluster.client;

import dev.shardlog.cluster.ArchiveCommand;
import dev.shardlog.cluster.ArchiveState;
import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.HistoryEvent;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.List;
import java.util.NavigableMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** Holds back what must not happen until a recovery would find a version of the metadata. */
public final class ArchiveWaits {
    private static final Duration BEFORE_DEBT = Duration.ofSeconds(1);

    private final Loop loop;
    private final Metadata metadata;
    private final NavigableMap<Long, CompletableFuture<Done>> waiting = new TreeMap<>();

    private final SharedWait names = new SharedWait();
    private final SharedWait orders = new SharedWait();

    /** The history as this node last saw it, and the first version that it saw it in. */
    private List<HistoryEvent> history = List.of();

    private long historyVersion;

    /** The answers that wait for one change share one attempt. */
    private final class SharedWait {
        private long awaited;
        private CompletableFuture<Done> settled = Done.now();

        CompletableFuture<Done> await(long version, long arrivedAt) {
            if (version != awaited) {
                awaited = version;
                settled = archivedOrOwed(version);
            }
            return settled.exceptionally(error -> {
                if (version > arrivedAt) {
                    throw Failure.unknown("the request may rest on metadata that could not be archived: "
                            + Failure.of(error).getMessage());
                }
                return Done.DONE;
            });
        }
    }

    public ArchiveWaits(Loop loop, Metadata metadata) {
        this.loop = loop;
        this.metadata = metadata;
        metadata.onChange(() -> {
            followHistory();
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
        return names.await(ArchiveState.namesVersion(metadata.state()), arrivedAt);
    }

    /**
     * As {@link #beforeAnswer}, and also for the latest order in the history. A switch, a drain or a removal decides no write's outcome,
     * so only operators wait for it.
     */
    public CompletableFuture<Done> beforeOperatorsAnswer(long arrivedAt) {
        followHistory();
        long version = Math.max(historyVersion, ArchiveState.namesVersion(metadata.state()));
        return orders.await(version, arrivedAt);
    }

    @SuppressWarnings("ReferenceEquality") // States share what has not changed.
    private void followHistory() {
        ClusterState state = metadata.state();
        if (state.history() != history && !state.history().equals(history)) {
            historyVersion = state.version();
        }
        history = state.history();
    }

    private boolean isArchived(long version) {
        return ArchiveState.of(metadata.state()).covers(version);
    }

    private boolean isExcused(long version) {
        ClusterState state = metadata.state();
        return !ArchiveState.isKept(state) || ArchiveState.debt(state) >= version;
    }
}
