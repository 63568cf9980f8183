package dev.shardlog.indexer.claims;

import dev.shardlog.cluster.ClusterState;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.cluster.Subscription;
import dev.shardlog.documents.mapping.Mappings;
import dev.shardlog.documents.writes.FieldClaims;
import dev.shardlog.indexer.claims.ClaimMessages.Question;
import dev.shardlog.indexer.claims.ClaimMessages.Told;
import dev.shardlog.indexer.log.LogSource;
import dev.shardlog.runtime.Done;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Futures;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.MemoryQueue;
import dev.shardlog.runtime.Worker;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntToLongFunction;
import org.jspecify.annotations.Nullable;

/**
 * Reads one partition's unapplied log into a {@link ClaimLedger}, for all who ask. A pass serves the questions that wait as it begins,
 * a page of each shard at a time. A later question is answered as soon as the ledger covers it, or else by the next pass. It lives on
 * the loop.
 */
final class ClaimReader {
    private static final int PAGE_BYTES = 256 << 10;
    private static final Duration FOR_REPLICAS = Duration.ofMillis(50);

    /** An asker that has not come back for so long has left. */
    private static final Duration ABANDONED_AFTER = Duration.ofSeconds(2);

    /**
     * What all of an indexer's readers use.
     *
     * @param appliedHere by shard, the furthest that any of its copies has come
     */
    record Shared(
            Loop loop,
            Metadata metadata,
            LogSource log,
            Mappings mappings,
            IntToLongFunction appliedHere,
            Worker worker,
            MemoryQueue pages) {}

    private static final class Waiting {
        final List<CompletableFuture<Told>> polls = new ArrayList<>();
        long polledAwakeNs;
        boolean inPass;
    }

    /** @param reads by shard, where its next page begins */
    private record Step(Map<Question, FieldClaims.Report> answers, Map<Integer, Long> reads) {}

    private final Shared shared;
    private final Loop loop;
    private final List<Integer> shards;
    private final ClaimLedger ledger;
    private final Map<Question, Waiting> waiting = new LinkedHashMap<>();

    /** By shard, what some replica has applied. */
    private final Map<Integer, Long> applied = new TreeMap<>();

    private CompletableFuture<?> askingReplicas = Done.now();
    private boolean working;
    private long restedNs;
    private long pagesRead;

    /** Why the last step failed. Askers hear it until one succeeds, so that they turn to another indexer. */
    private @Nullable Failure trouble;

    ClaimReader(Shared shared, List<Integer> shards) {
        this.shared = shared;
        this.loop = shared.loop();
        this.shards = shards;
        this.ledger = new ClaimLedger(shared.mappings());
    }

    /** Answers within about this wait. The node's metadata must have reached the question's version. */
    CompletableFuture<Told> ask(Question question, Duration wait) {
        CompletableFuture<Told> poll = new CompletableFuture<>();
        Waiting asked = waiting.computeIfAbsent(question, first -> new Waiting());
        asked.polls.add(poll);
        long pagesBefore = pagesRead;
        Loop.Timer timer = loop.schedule(wait, () -> {
            asked.polledAwakeNs = loop.awakeNs();
            if (trouble != null) {
                poll.completeExceptionally(trouble);
            } else {
                poll.complete(new Told(null, pagesRead > pagesBefore));
            }
            asked.polls.removeIf(CompletableFuture::isDone);
        });
        if (!working) {
            working = true;
            loop.execute(this::step);
        }
        return poll.whenComplete((told, error) -> timer.cancel());
    }

    boolean hasRestedFor(Duration time) {
        return !working && loop.hasElapsed(restedNs, time);
    }

    private void step() {
        waiting.values()
                .removeIf(asked -> asked.polls.isEmpty() && loop.hasBeenAwake(asked.polledAwakeNs, ABANDONED_AFTER));
        if (waiting.isEmpty()) {
            working = false;
            restedNs = loop.nowNs();
            return;
        }
        CompletableFuture<Done> begun = inPass().isEmpty() ? beginPass() : Done.now();
        loop.when(
                begun.thenCompose(ready -> plan()).thenCompose(this::carryOut),
                done -> {
                    trouble = null;
                    step();
                },
                failure -> {
                    trouble = failure;
                    List<Waiting> failed = List.copyOf(waiting.values());
                    waiting.clear();
                    step();
                    failed.forEach(asked -> asked.polls.forEach(poll -> poll.completeExceptionally(failure)));
                });
    }

    private List<Question> inPass() {
        return waiting.entrySet().stream()
                .filter(asked -> asked.getValue().inPass)
                .map(Map.Entry::getKey)
                .toList();
    }

    private CompletableFuture<Done> beginPass() {
        waiting.values().forEach(asked -> asked.inPass = true);
        List<Question> questions = inPass();
        questions.forEach(question -> noteApplied(question.applied()));
        noteAppliedHere();
        boolean isBehind = questions.stream()
                .flatMap(question -> question.tails().entrySet().stream())
                .anyMatch(tail -> applied.getOrDefault(tail.getKey(), 0L) < tail.getValue());
        return (isBehind ? loop.within(FOR_REPLICAS, "asking replicas", askReplicas()) : Done.now())
                .handle((heard, late) -> Done.DONE)
                .thenCompose(heard -> {
                    ClusterState state = shared.metadata().state();
                    Map<Integer, Long> reached = Map.copyOf(applied);
                    long nowNs = loop.nowNs();
                    return shared.worker().run(() -> {
                        ledger.skipTo(reached);
                        ledger.begin(state, questions, nowNs);
                        return Done.DONE;
                    });
                });
    }

    /** What they have applied only saves reading, so an answer that comes late counts for a later step. */
    private CompletableFuture<?> askReplicas() {
        if (askingReplicas.isDone()) {
            askingReplicas = shared.log().applied(shards).thenAccept(this::noteApplied);
        }
        return askingReplicas;
    }

    private void noteAppliedHere() {
        ClusterState state = shared.metadata().state();
        for (int shard : shards) {
            long known = Math.max(shared.appliedHere().applyAsLong(shard), Subscription.indexed(state, shard));
            applied.merge(shard, known, Math::max);
        }
    }

    private void noteApplied(Map<Integer, Long> heard) {
        heard.forEach((shard, position) -> applied.merge(shard, position, Math::max));
    }

    /** Each step skips what has been applied meanwhile, so a pass takes no longer than the partition's catching up. */
    private CompletableFuture<Step> plan() {
        noteAppliedHere();
        List<Question> all = List.copyOf(waiting.keySet());
        List<Question> ofPass = inPass();
        long nowNs = loop.nowNs();
        Map<Integer, Long> reached = Map.copyOf(applied);
        return shared.worker().run(() -> {
            ledger.skipTo(reached);
            ledger.touch(nowNs);
            Map<Question, FieldClaims.Report> answers = new LinkedHashMap<>();
            all.stream().filter(ledger::covers).forEach(question -> answers.put(question, ledger.report(question)));
            return new Step(answers, ledger.unread(ofPass));
        });
    }

    /** It fails only once every read has ended, so that reads do not pile up behind one that hangs. */
    private CompletableFuture<Done> carryOut(Step step) {
        step.answers().forEach((question, report) -> {
            Waiting asked = waiting.remove(question);
            if (asked != null) {
                asked.polls.forEach(poll -> poll.complete(new Told(report, true)));
            }
        });
        if (!step.reads().isEmpty()) {
            loop.detach(askReplicas());
        }
        return Futures.all(step.reads().entrySet().stream()
                        .map(from -> Done.now().thenCompose(ready -> read(from.getKey(), from.getValue())))
                        .toList())
                .thenApply(read -> Done.DONE);
    }

    private CompletableFuture<Done> read(int shard, long from) {
        shared.log().hurry(shard);
        return shared.pages()
                .use(
                        () -> shared.log().readPast(shard, from, PAGE_BYTES),
                        LogSource.Slice::bytes,
                        slice -> shared.worker().run(() -> {
                            ledger.note(shard, from, slice);
                            return Done.DONE;
                        }))
                .thenApply(noted -> {
                    pagesRead++;
                    return noted;
                });
    }
}
