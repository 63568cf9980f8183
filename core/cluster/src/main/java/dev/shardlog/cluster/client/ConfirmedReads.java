package dev.shardlog.cluster.client;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.ServingNodes;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Confirms a state for reads: by the metadata's leader, or by all {@link ServingNodes} while that one is silent. Callers share a read
 * until anybody is asked for it. Asking the nodes costs dozens of messages and a look at the bucket, and a leader is mostly slow
 * because all are busy. So until they have once been quicker, they are asked seldom, and for all reads that wait.
 */
final class ConfirmedReads {
    private static final Duration RECENT = Duration.ofSeconds(1);

    /** One request may ask for its names and for its tails. Calls this close together count as those of one caller. */
    private static final Duration ONE_CALLER = Duration.ofNanos(250_000);

    private record Read(long startNs, CompletableFuture<ClusterState> result) {}

    private final Loop loop;
    private final StateCopy copy;
    private final PeerVersions peers;
    private final Duration pause;
    private final SequencedSet<Read> waiting = new LinkedHashSet<>();

    /** The one that nobody has been asked for yet. */
    private @Nullable Read open;

    private boolean watching;
    private boolean leaderIsSilent;
    private String refusal = "";
    private boolean hasConfirmed;
    private long confirmedNs;

    ConfirmedReads(Loop loop, StateCopy copy, PeerVersions peers) {
        this.loop = loop;
        this.copy = copy;
        this.peers = peers;
        this.pause = loop.timings().metadataHedge();
    }

    /**
     * @param leader joins the next read from the leader, which calls {@link #close} as it begins
     * @param joined runs instead, if another caller's read will do
     */
    CompletableFuture<ClusterState> confirm(Supplier<CompletableFuture<ClusterState>> leader, Runnable joined) {
        if (open != null && !open.result().isDone() && !loop.hasElapsed(open.startNs(), pause)) {
            if (loop.hasElapsed(open.startNs(), ONE_CALLER)) {
                joined.run();
            }
            return open.result();
        }
        Read read = new Read(loop.nowNs(), new CompletableFuture<>());
        open = read;
        waiting.add(read);
        loop.when(
                leader.get(),
                state -> {
                    leaderIsSilent = false;
                    refusal = "";
                    complete(read, state);
                },
                failure -> {
                    waiting.remove(read);
                    read.result()
                            .completeExceptionally(
                                    refusal.isEmpty()
                                            ? failure
                                            : new Failure(failure.kind(), failure.getMessage() + "; and " + refusal));
                });
        if (leaderIsSilent) {
            askPeers(List.of(read));
        }
        watchIn(leaderIsSilent ? pause : pause.multipliedBy(2));
        return read.result();
    }

    /** A question is about to leave, and its answer may lack what a later caller must see. */
    void close() {
        open = null;
    }

    private void watchIn(Duration delay) {
        if (!watching) {
            watching = true;
            loop.schedule(delay, this::watch);
        }
    }

    private void watch() {
        watching = false;
        if (waiting.isEmpty()) {
            return;
        }
        Duration left = pause.multipliedBy(2)
                .minusNanos(loop.nowNs() - waiting.getFirst().startNs());
        boolean due = leaderIsSilent || !left.isPositive();
        watchIn(due ? pause : left);
        if (due) {
            askPeers(List.copyOf(waiting));
        }
    }

    /** @param reads the oldest first */
    private void askPeers(List<Read> reads) {
        if (reads.isEmpty() || !ServingNodes.standIn(copy.state())) {
            return;
        }
        close();
        loop.when(
                peers.newest(),
                state -> {
                    refusal = "";
                    boolean fellSilent =
                            !leaderIsSilent && !reads.getFirst().result().isDone();
                    leaderIsSilent |= fellSilent;
                    reads.forEach(read -> complete(read, state));
                    if (fellSilent) {
                        askPeers(List.copyOf(waiting));
                    }
                },
                failure -> refusal = failure.getMessage());
    }

    /** Lets an idle gateway know, when an outage begins, that its state is recent. */
    void keepRecent(Supplier<CompletableFuture<ClusterState>> confirm) {
        loop.every(RECENT, () -> {
            if (ageMillis() >= RECENT.toMillis() / 2 && ServingNodes.standIn(copy.state())) {
                loop.detach(confirm.get());
            }
        });
    }

    long ageMillis() {
        return hasConfirmed ? Math.ceilDiv(loop.nowNs() - confirmedNs, 1_000_000) : Long.MAX_VALUE;
    }

    private void complete(Read read, ClusterState state) {
        waiting.remove(read);
        if (!hasConfirmed || read.startNs() - confirmedNs > 0) {
            confirmedNs = read.startNs();
            hasConfirmed = true;
        }
        read.result().complete(state);
    }
}
