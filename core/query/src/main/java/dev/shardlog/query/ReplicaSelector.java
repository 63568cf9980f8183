package dev.shardlog.query;

import static java.util.concurrent.CompletableFuture.failedFuture;

import dev.shardlog.cluster.Member;
import dev.shardlog.cluster.Metadata;
import dev.shardlog.runtime.Failure;
import dev.shardlog.runtime.Loop;
import dev.shardlog.runtime.Network;
import dev.shardlog.runtime.Request;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/** Gets an answer from whichever replica gives one first, asking a second only when the first is slow or fails. */
final class ReplicaSelector {
    static final Duration PATIENCE = Duration.ofSeconds(10);

    private static final long LEAST_RETRY_NS = Duration.ofMillis(100).toNanos();
    private static final long MOST_RETRY_NS = Duration.ofMillis(1500).toNanos();
    private static final long LEAST_HEDGE_NS = Duration.ofMillis(25).toNanos();
    private static final long MOST_HEDGE_NS = Duration.ofMillis(500).toNanos();
    /**
     * Replicas that are slow because they are busy must not get every request twice, or they never recover. So only one
     * request in this many is repeated early, after a burst that covers the moment when a replica stops.
     */
    private static final int REQUESTS_PER_HEDGE = 10;

    private static final int HEDGE_BURST = 32;
    private static final Duration LATE_HEDGE = Duration.ofSeconds(1);
    private static final Duration SHUN = Duration.ofSeconds(1);

    /** Makes the request; {@code again} is true once this replica has refused it and the others have been asked. */
    interface Question<R> {
        Request<R> ask(boolean again);
    }

    private final Loop loop;
    private final Network network;
    private final Metadata metadata;
    private final Map<String, Long> failedAtNs = new HashMap<>();
    /** By the replica asked first: how many requests must still pass to pay for its hedges. */
    private final Map<String, Integer> hedgeDebts = new HashMap<>();

    private long usualNs;

    ReplicaSelector(Loop loop, Network network, Metadata metadata) {
        this.loop = loop;
        this.network = network;
        this.metadata = metadata;
    }

    <R> CompletableFuture<R> any(List<String> replicas, Question<R> question) {
        return any(replicas, loop.random().nextInt(replicas.size()), question);
    }

    /** Calls with the same {@code turn} start with the same replica, unless it is in doubt. */
    <R> CompletableFuture<R> any(List<String> replicas, int turn, Question<R> question) {
        List<String> order = new ArrayList<>(replicas);
        Collections.rotate(order, turn);
        Map<String, Boolean> doubts = new HashMap<>();
        order.forEach(name -> doubts.put(name, isDoubtful(name)));
        order.sort(Comparator.comparing(doubts::get));
        hedgeDebts.computeIfPresent(order.getFirst(), (name, debt) -> debt == 1 ? null : debt - 1);
        Race<R> race = new Race<>(order, question);
        race.askNext();
        return race.result;
    }

    <R> CompletableFuture<R> call(String indexer, Request<R> request) {
        Member member = metadata.state().members().get(indexer);
        return member == null
                ? failedFuture(Failure.retryable(indexer + " has not started"))
                : network.call(member.address(), request, PATIENCE);
    }

    private boolean isDoubtful(String indexer) {
        Member member = metadata.state().members().get(indexer);
        Long failedNs = failedAtNs.get(indexer);
        return member == null || !member.up() || (failedNs != null && !loop.hasElapsed(failedNs, SHUN));
    }

    private final class Race<R> {
        final CompletableFuture<R> result = new CompletableFuture<>();
        private final List<String> order;
        private final Question<R> question;
        private final long startNs = loop.nowNs();
        private final Loop.Timer deadline;
        private Loop.Timer hedge = () -> {};
        /** The replicas that have refused, and wait for their turn to be asked again. */
        private final Deque<String> refusers = new ArrayDeque<>();

        private String lastRefusal = "no answer in time";
        private int asked;

        Race(List<String> order, Question<R> question) {
            this.order = order;
            this.question = question;
            this.deadline = loop.schedule(
                    PATIENCE,
                    () -> result.completeExceptionally(
                            Failure.retryable("none of " + order + " can answer: " + lastRefusal)));
        }

        void askNext() {
            hedge.cancel();
            if (asked < order.size() && !result.isDone()) {
                String indexer = order.get(asked++);
                // The delay follows the usual time, so that a cluster that is merely busy does not get all work twice.
                hedge = loop.schedule(
                        Duration.ofNanos(Math.clamp(3 * usualNs, LEAST_HEDGE_NS, MOST_HEDGE_NS)), this::hedge);
                ask(indexer, false);
            }
        }

        private void hedge() {
            if (hedgeDebts.getOrDefault(order.getFirst(), 0) < HEDGE_BURST * REQUESTS_PER_HEDGE) {
                hedgeDebts.merge(order.getFirst(), REQUESTS_PER_HEDGE, Integer::sum);
                askNext();
            } else {
                hedge = loop.schedule(LATE_HEDGE, this::askNext);
            }
        }

        private void ask(String indexer, boolean again) {
            if (result.isDone()) {
                return;
            }
            long sentNs = loop.nowNs();
            loop.when(send(indexer, again), answer -> won(indexer, sentNs, answer), failure -> {
                if (!failure.isTransient()) {
                    stopTimers();
                    result.completeExceptionally(failure);
                    return;
                }
                lastRefusal = failure.getMessage();
                failedAtNs.put(indexer, loop.nowNs());
                askNext();
                refusers.addLast(indexer);
                if (refusers.size() == 1) {
                    retryLater();
                }
            });
        }

        /** It may run in a timer, where a bug would stop the node. That fails only this request. */
        private CompletableFuture<R> send(String indexer, boolean again) {
            return CompletableFuture.completedFuture(again)
                    .thenCompose(repeated -> call(indexer, question.ask(repeated)))
                    .exceptionally(error -> {
                        throw Bugs.contain("asking " + indexer, error);
                    });
        }

        /**
         * One replica at a time, and the more seldom the longer the request has waited. Otherwise refusing the backlog takes
         * all of a replica's loop, and it never reads the log that would end its refusals.
         */
        private void retryLater() {
            long pauseNs = (long) (Math.min(loop.nowNs() - startNs, MOST_RETRY_NS)
                    * loop.random().nextDouble(0.5, 1));
            loop.schedule(Duration.ofNanos(Math.max(LEAST_RETRY_NS, pauseNs)), () -> {
                String indexer = refusers.removeFirst();
                if (!refusers.isEmpty()) {
                    retryLater();
                }
                ask(indexer, true);
            });
        }

        private void won(String indexer, long sentNs, R answer) {
            if (result.isDone()) {
                return;
            }
            stopTimers();
            usualNs += (loop.nowNs() - sentNs - usualNs) / 32;
            if (!indexer.equals(order.getFirst())) {
                failedAtNs.put(order.getFirst(), startNs);
            }
            result.complete(answer);
        }

        private void stopTimers() {
            hedge.cancel();
            deadline.cancel();
        }
    }
}
