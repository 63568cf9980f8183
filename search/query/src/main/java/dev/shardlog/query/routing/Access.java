package dev.shardlog.query.routing;

import static java.util.concurrent.CompletableFuture.completedFuture;
import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.documents.mapping.AliasIndex;
import dev.shardlog.documents.mapping.Mapping;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.mapping.PrimaryTerms;
import dev.shardlog.protocol.PlainLog;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;
import java.util.function.Function;
import java.util.function.Supplier;

/** What the clients of this package share: the metadata and the shards' tails, with one rule for retries. */
public final class Access {
    private static final Duration RETRY_PAUSE = Duration.ofMillis(20);
    private static final Duration LONGEST_PAUSE = Duration.ofSeconds(1);

    public final Loop loop;
    public final Network network;
    public final Metadata metadata;

    /** The node that the clients run in, whose zone they prefer. */
    public final String node;

    public final Mappings mappings = new Mappings();
    public final AliasIndex aliases = new AliasIndex();
    public final PrimaryTerms terms = new PrimaryTerms(aliases);
    public final NameResolver names;

    public final Tails tails;
    public final Outages outages;

    public Access(Loop loop, Network network, Metadata metadata, String node, Tails tails) {
        this.loop = loop;
        this.names = new NameResolver(loop, mappings);
        this.network = network;
        this.metadata = metadata;
        this.node = node;
        this.tails = tails;
        this.outages = new Outages(this);
    }

    /** The latest state that this node has, if it shows a cluster with indexers. The node knows the cluster's time by then. */
    public CompletableFuture<ClusterState> begin() {
        ClusterState state = metadata.state();
        if (!state.isCreated()) {
            return failedFuture(Failure.retryable("this node has not heard from the metadata yet"));
        }
        return state.layout().isEmpty()
                ? failedFuture(PlainLog.refusal())
                : metadata.knowsTime() ? completedFuture(state) : awaitTime().thenApply(known -> metadata.state());
    }

    /** Until then this node has only its own clock, which may be wrong. */
    public CompletableFuture<Done> awaitTime() {
        return persist(() -> {
            metadata.requireTime();
            return Done.now();
        });
    }

    /** The state to search by. With any other, a search could miss a refresh or a change of names. */
    public CompletableFuture<ClusterState> confirmed() {
        return persist(metadata::confirmed).exceptionally(error -> {
            throw Failure.retryable(
                    "a search needs the metadata, or every writer and indexer, to know that it misses no refresh: "
                            + Failure.of(error).getMessage());
        });
    }

    /** A state that reflects every change from over {@code ageMillis} before it was asked for. */
    public record Dated(ClusterState state, long ageMillis) {}

    /**
     * As {@link #confirmed()}, but the last state that was confirmed will do while the metadata is away, if it is no older than this.
     *
     * @param mostAgeMillis {@link Long#MAX_VALUE} if the caller has named no bound, and so takes no old state
     */
    public CompletableFuture<Dated> confirmed(long mostAgeMillis) {
        if (mostAgeMillis == Long.MAX_VALUE) {
            return confirmed().thenApply(state -> new Dated(state, 0));
        }
        long ageMillis = metadata.confirmedAgoMillis();
        Dated last = new Dated(metadata.state(), ageMillis);
        if (ageMillis <= mostAgeMillis && !metadata.reachable()) {
            return completedFuture(last);
        }
        CompletableFuture<Dated> now = confirmed(Long.MAX_VALUE);
        return ageMillis > mostAgeMillis
                ? now
                : loop.within(loop.timings().linkSilence(), "reading the metadata", now)
                        .exceptionally(error -> {
                            var _ = Failure.of(error);
                            return last;
                        });
    }

    /** Answers from a confirmed state, and tries again while that fails transiently. */
    public <T> CompletableFuture<T> read(Function<ClusterState, T> answer) {
        return begin().thenCompose(ready -> persist(() -> metadata.sync().thenApply(answer)));
    }

    /** The same, from the indexes of a list of names, aliases and patterns. */
    public <T> CompletableFuture<T> read(
            String expression, String token, BiFunction<ClusterState, List<Mapping>, T> answer) {
        return begin().thenCompose(ready -> persist(() -> metadata.sync()
                .thenCompose(state -> names.resolveAll(state, expression, token)
                        .thenApply(indexes -> answer.apply(state, indexes)))));
    }

    public CompletableFuture<Map<Integer, Long>> tailsOf(List<Integer> shards) {
        return persist(() -> tails.of(shards, List.of(), claimed -> {}).thenApply(found -> {
            shards.forEach(shard -> tailIn(found, shard));
            return found;
        }));
    }

    public static long tailIn(Map<Integer, Long> tails, int shard) {
        Long tail = tails.get(shard);
        if (tail == null) {
            throw Failure.retryable("shard " + shard + " has no writer that can confirm its tail");
        }
        return tail;
    }

    public <T> CompletableFuture<T> persist(Supplier<CompletableFuture<T>> attempt) {
        return persist(ReplicaSelector.PATIENCE, attempt);
    }

    public <T> CompletableFuture<T> persist(Duration patience, Supplier<CompletableFuture<T>> attempt) {
        long startNs = loop.nowNs();
        // Requests pile up in an outage, so each asks the more seldom the longer it has waited.
        return loop.retry(
                () -> Duration.ofNanos(
                        Math.clamp((loop.nowNs() - startNs) / 8, RETRY_PAUSE.toNanos(), LONGEST_PAUSE.toNanos())),
                () -> !loop.hasElapsed(startNs, patience),
                attempt);
    }

    /** For a commit that lost a race, and should be made again from a newer state. */
    public static ClusterState retryConflict(Throwable error) {
        Failure failure = Failure.of(error);
        throw failure.kind() == Failure.Kind.CONFLICT ? Failure.retryable(failure.getMessage()) : failure;
    }
}
