package dev.shardlog.query.reads;

import dev.shardlog.cluster.Layout;
import dev.shardlog.documents.writes.Outcome;
import dev.shardlog.protocol.Ack;
import dev.shardlog.protocol.Limits;
import dev.shardlog.query.messages.IndexerMessages;
import dev.shardlog.query.model.SourceFilter;
import dev.shardlog.query.routing.Access;
import dev.shardlog.query.routing.ReplicaSelector;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Network;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.IntStream;

/** Asks replicas what acknowledged writes did: one message for all the shards that have the same replicas. */
final class OutcomeFinder {
    /** A replica applies only as fast as it indexes, so this wait is also what paces a bulk load. */
    static final Duration PATIENCE = Duration.ofSeconds(60);

    /** For the sources and reasons of one request, if this node's heap is large. */
    private static final long MOST_DETAIL_BYTES = 32 << 20;

    final long detailBytes;

    private final Access access;
    private final ReplicaSelector replicas;

    OutcomeFinder(Access access, Network network, long mostBytesOfRequest) {
        // An answer is copied several times on its way out.
        this.detailBytes = Math.min(MOST_DETAIL_BYTES, mostBytesOfRequest / 4);
        this.access = access;
        this.replicas = new ReplicaSelector(access, network);
    }

    /** One outcome for each ack. It never fails: what no replica has told in time is {@link Outcome#FORGOTTEN}. */
    CompletableFuture<List<Outcome>> find(List<Ack> acks, Duration patience, WantedSources sources) {
        Outcome[] outcomes = new Outcome[acks.size()];
        return access.loop
                .within(patience, "applying", fill(outcomes, acks, patience, sources))
                .exceptionally(error -> unanswered(error, Done.DONE))
                .thenApply(done -> List.of(outcomes));
    }

    /** It fails transiently unless a replica soon has applied them, so {@link Outcome#FORGOTTEN} never means "not yet". */
    CompletableFuture<List<Outcome>> findIfApplied(List<Ack> acks) {
        Outcome[] outcomes = new Outcome[acks.size()];
        return fill(outcomes, acks, ReplicaSelector.PATIENCE, WantedSources.NONE)
                .thenApply(done -> List.of(outcomes));
    }

    private CompletableFuture<Done> fill(Outcome[] outcomes, List<Ack> acks, Duration patience, WantedSources sources) {
        Arrays.fill(outcomes, Outcome.FORGOTTEN);
        return following(
                acks,
                IntStream.range(0, acks.size()).boxed().toList(),
                sources,
                access.loop.nowNs() + patience.toNanos(),
                question -> replicas.any(question.replicas, again -> question.request)
                        .thenCompose(answer ->
                                question.take(answer, outcomes) ? Done.now() : askEach(question, outcomes, 0)));
    }

    /** Completes once some replica has applied every write to these indexes below these tails. The last one's outcome would not show that, since it may overtake. */
    CompletableFuture<Done> awaitApplied(List<String> indexes, Map<Integer, Long> tails) {
        return access.persist(() -> Futures.all(access.metadata.state().layout().partitions().stream()
                        .filter(partition ->
                                partition.shards().stream().anyMatch(shard -> Access.tailIn(tails, shard) > 0))
                        .map(partition -> replicas.any(
                                partition.replicas(),
                                again -> new IndexerMessages.AwaitApplied(
                                        IndexerMessages.Target.of(partition, shard -> Access.tailIn(tails, shard)),
                                        indexes)))
                        .toList()))
                .thenApply(applied -> Done.DONE);
    }

    /** Asks about some of the acks until a deadline, and divides them anew whenever the layout has changed. */
    private CompletableFuture<Done> following(
            List<Ack> acks,
            List<Integer> places,
            WantedSources sources,
            long deadlineNs,
            Function<Question, CompletableFuture<Done>> ask) {
        Layout planned = access.metadata.state().layout();
        return Futures.all(questions(planned, acks, places, sources).stream()
                        .map(question -> access.persist(
                                Duration.ofNanos(deadlineNs - access.loop.nowNs()),
                                () -> access.metadata.state().layout().equals(planned)
                                        ? ask.apply(question)
                                        : following(acks, question.places, sources, deadlineNs, ask)))
                        .toList())
                .thenApply(all -> Done.DONE);
    }

    /** A replica that restarted from files past a write never saw it, but another may have, or may be about to. */
    private CompletableFuture<Done> askEach(Question question, Outcome[] outcomes, int next) {
        if (next == question.replicas.size()) {
            return Done.now();
        }
        return replicas.any(List.of(question.replicas.get(next)), again -> question.request)
                .thenApply(answer -> question.take(answer, outcomes))
                .exceptionally(error -> unanswered(error, false))
                .thenCompose(whole -> whole ? Done.now() : askEach(question, outcomes, next + 1));
    }

    /** Lets an error that is no {@link Failure} through. */
    private static <T> T unanswered(Throwable error, T instead) {
        var _ = Failure.of(error);
        return instead;
    }

    /** @param places for each outcome of the answer, its place among the acks */
    private record Question(List<String> replicas, IndexerMessages.GetOutcomes request, List<Integer> places) {
        /** Returns whether every outcome is known now. */
        boolean take(IndexerMessages.Outcomes answer, Outcome[] into) {
            List<Outcome> outcomes = Outcome.decode(answer.encoded());
            boolean whole = true;
            for (int i = 0; i < outcomes.size(); i++) {
                int place = places.get(i);
                into[place] = into[place].isKnown() ? into[place] : outcomes.get(i);
                whole &= into[place].isKnown();
            }
            return whole;
        }
    }

    private List<Question> questions(Layout layout, List<Ack> acks, List<Integer> open, WantedSources sources) {
        Map<Integer, List<Integer>> byPartition = new TreeMap<>();
        for (int place : open) {
            byPartition
                    .computeIfAbsent(layout.partitionOf(acks.get(place).shard()).id(), id -> new ArrayList<>())
                    .add(place);
        }
        Map<List<String>, List<List<Integer>>> byReplicas = new LinkedHashMap<>();
        byPartition
                .values()
                .forEach(places -> byReplicas
                        .computeIfAbsent(
                                layout.replicasOf(acks.get(places.getFirst()).shard()), names -> new ArrayList<>())
                        .add(places));
        return byReplicas.entrySet().stream()
                .map(group -> question(group.getKey(), group.getValue(), acks, sources))
                .toList();
    }

    private Question question(
            List<String> names, List<List<Integer>> partitions, List<Ack> acks, WantedSources sources) {
        Map<SourceFilter, Integer> filters = new LinkedHashMap<>();
        List<IndexerMessages.Places> asked = new ArrayList<>();
        for (List<Integer> places : partitions) {
            asked.add(new IndexerMessages.Places(
                    places.stream().mapToInt(place -> acks.get(place).shard()).toArray(),
                    places.stream()
                            .mapToLong(place -> acks.get(place).position())
                            .toArray(),
                    sources.filters().isEmpty()
                            ? new int[0]
                            : places.stream()
                                    .mapToInt(place -> filters.computeIfAbsent(
                                            sources.filters().get(place), first -> filters.size()))
                                    .toArray()));
        }
        List<Integer> all = partitions.stream().flatMap(List::stream).toList();
        long room = Limits.DOCUMENT_BYTES + detailBytes * all.size() / acks.size();
        return new Question(
                names,
                new IndexerMessages.GetOutcomes(asked, List.copyOf(filters.keySet()), room, sources.share()),
                all);
    }
}
