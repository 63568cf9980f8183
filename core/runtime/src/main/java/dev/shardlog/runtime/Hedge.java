package dev.shardlog.runtime;

import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Gets an answer from whichever of several peers gives one first. It asks the next only when those before it are slow or
 * refuse, and a slow attempt stays open and may still win. One instance serves requests that take about equally long.
 *
 * <p>Peers that are slow because they are busy must not get every request twice, or they never recover. So the delay follows
 * the usual time of an answer, and only a share of the requests is repeated early.
 *
 * @param <P> names a peer
 */
public final class Hedge<P> {
    /**
     * When to ask another peer, and when to ask again.
     *
     * @param leastDelay the next peer is asked after three times the usual time, but no sooner than this
     * @param mostDelay and no later than this, or than three times this once the budget is spent, or six if the last one asked is behind
     * @param requestsPerHedge the budget: one request in this many may be repeated early, after a burst. With 1, all may
     * @param leastRetry a peer that refused is asked again after about as long as the request has waited, but no sooner than this
     * @param mostRetry and no later than this
     */
    public record Policy(
            Duration leastDelay, Duration mostDelay, int requestsPerHedge, Duration leastRetry, Duration mostRetry) {}

    /** Asks one peer. A failure that is not transient ends the whole request. */
    public interface Attempt<P, R> {
        /** {@code again} is true once this peer has refused, and the others have been asked. */
        CompletableFuture<R> ask(P peer, boolean again);

        /** Whether a peer is known to be so busy that asking it early would only add to its queue. */
        default boolean isBusy(P peer) {
            return false;
        }

        /** Whether a peer is known to work through a backlog, so that its answer is late and not lost. */
        default boolean isBehind(P peer) {
            return false;
        }

        /** Whether the first peer counts as having failed when another answers before it. */
        default boolean failsByLosing() {
            return true;
        }

        /** Takes what to run if the caller learns, sooner than the usual delay would show it, that the answer is overdue. */
        default void whenOverdue(Runnable hurry) {}
    }

    /** Covers the requests that are under way at the moment when a peer stops. */
    private static final int BURST = 32;

    private static final int HURRIED_BURST = 4;

    /** About how many recent answers the usual time covers. */
    private static final int MEMORY = 32;

    private final Loop loop;
    private final Policy policy;
    private final PeerHealth<P> health;
    /** By the peer asked first: how many requests must still pass to pay for its hedges. */
    private final Map<P, Integer> debts = new HashMap<>();

    private long usualNs;

    /** Peers are asked in order of their {@code health}. One that refuses, or is overtaken, counts there as having failed. */
    public Hedge(Loop loop, Policy policy, PeerHealth<P> health) {
        this.loop = loop;
        this.policy = policy;
        this.health = health;
    }

    /** Asks each peer at most once, and fails as {@code UNKNOWN} when all have failed. */
    public <R> CompletableFuture<R> once(List<P> peers, Attempt<P, R> attempt) {
        return new Race<>(peers, attempt, false).start();
    }

    /** Asks those that refuse again, and fails as {@code UNKNOWN} after {@code patience}. */
    public <R> CompletableFuture<R> within(Duration patience, List<P> peers, Attempt<P, R> attempt) {
        Race<R> race = new Race<>(peers, attempt, true);
        race.deadline = loop.schedule(patience, race::giveUp);
        return race.start();
    }

    private final class Race<R> {
        private final CompletableFuture<R> result = new CompletableFuture<>();
        private final List<P> order;
        private final Attempt<P, R> attempt;
        private final boolean retries;
        private final long startNs = loop.nowNs();
        /** Those that have refused, and wait for their turn to be asked again. */
        private final Deque<P> refusers = new ArrayDeque<>(0);

        private final Map<P, String> refusals = new LinkedHashMap<>();
        private Loop.Timer deadline = () -> {};
        private Loop.Timer hedge = () -> {};
        private int asked;

        Race(List<P> peers, Attempt<P, R> attempt, boolean retries) {
            this.order = new ArrayList<>(health.ranked(peers));
            this.attempt = attempt;
            this.retries = retries;
        }

        CompletableFuture<R> start() {
            if (order.isEmpty()) {
                giveUp();
            } else {
                debts.computeIfPresent(order.getFirst(), (peer, debt) -> debt == 1 ? null : debt - 1);
                attempt.whenOverdue(this::hurry);
                askNext();
            }
            return result;
        }

        /** It pays double, and leaves most of the burst for a peer that stops. */
        private void hurry() {
            int cost = 2 * policy.requestsPerHedge();
            if (asked == 1
                    && order.size() > 1
                    && !result.isDone()
                    && debts.getOrDefault(order.getFirst(), 0) < HURRIED_BURST * cost) {
                P next = bestUnasked();
                if (!attempt.isBusy(next) && health.trusts(next)) {
                    debts.merge(order.getFirst(), cost, Integer::sum);
                    askNext();
                }
            }
        }

        private P bestUnasked() {
            order.subList(asked, order.size())
                    .sort(Comparator.comparing(peer -> attempt.isBusy(peer) || !health.trusts(peer)));
            return order.get(asked);
        }

        private void askNext() {
            hedge.cancel();
            if (asked < order.size() && !result.isDone()) {
                P peer = order.get(asked++);
                if (asked < order.size()) {
                    long delayNs = Math.clamp(
                            3 * usualNs,
                            policy.leastDelay().toNanos(),
                            policy.mostDelay().toNanos());
                    long askedNs = loop.nowNs();
                    hedge = loop.schedule(Duration.ofNanos(delayNs), () -> hedge(askedNs, Duration.ofNanos(delayNs)));
                }
                ask(peer, false);
            }
        }

        /** Leaving a peer that has become suspect for a trusted one is free. */
        private void hedge(long askedNs, Duration delay) {
            int cost = policy.requestsPerHedge();
            P next = bestUnasked();
            boolean busy = attempt.isBusy(next);
            Duration grace = policy.mostDelay().multipliedBy(attempt.isBehind(order.get(asked - 1)) ? 5 : 2);
            if (cost == 1
                    || loop.hasElapsed(askedNs, grace.plus(delay))
                    || (!busy && health.trusts(next) && !health.trusts(order.get(asked - 1)))) {
                askNext();
            } else if (!busy && debts.getOrDefault(order.getFirst(), 0) < BURST * cost) {
                debts.merge(order.getFirst(), cost, Integer::sum);
                askNext();
            } else {
                hedge = loop.schedule(delay, () -> hedge(askedNs, delay));
            }
        }

        private void ask(P peer, boolean again) {
            if (!result.isDone()) {
                long sentNs = loop.nowNs();
                loop.when(
                        attempt.ask(peer, again),
                        answer -> answered(peer, sentNs, answer),
                        failure -> refused(peer, failure));
            }
        }

        private void answered(P peer, long sentNs, R answer) {
            health.answered(peer);
            if (!result.isDone()) {
                stopTimers();
                usualNs += (loop.nowNs() - sentNs - usualNs) / MEMORY;
                P first = order.getFirst();
                if (attempt.failsByLosing() && !peer.equals(first) && !refusals.containsKey(first)) {
                    health.failed(first, "another answered first");
                }
                result.complete(answer);
            }
        }

        private void refused(P peer, Failure failure) {
            if (!failure.isTransient()) {
                stopTimers();
                result.completeExceptionally(failure);
                return;
            }
            health.failed(peer, failure.getMessage());
            refusals.put(peer, failure.getMessage());
            askNext();
            if (result.isDone()) {
                return;
            }
            if (retries) {
                refusers.addLast(peer);
                if (refusers.size() == 1) {
                    retryLater();
                }
            } else if (refusals.keySet().containsAll(order)) {
                giveUp();
            }
        }

        /**
         * One peer at a time, and the more seldom the longer the request has waited. Otherwise refusing the backlog takes all
         * of a peer's loop, and it never does the work that would end its refusals.
         */
        private void retryLater() {
            long pauseNs =
                    (long) (Math.min(loop.nowNs() - startNs, policy.mostRetry().toNanos())
                            * loop.random().nextDouble(0.5, 1));
            loop.schedule(Duration.ofNanos(Math.max(policy.leastRetry().toNanos(), pauseNs)), () -> {
                P last = order.get(asked - 1);
                if (!result.isDone()
                        && !refusals.containsKey(last)
                        && attempt.isBehind(last)
                        && attempt.isBusy(refusers.getFirst())) {
                    // It would only wait in a second queue.
                    refusers.addLast(refusers.removeFirst());
                    retryLater();
                    return;
                }
                P peer = refusers.removeFirst();
                if (!refusers.isEmpty() && !result.isDone()) {
                    retryLater();
                }
                ask(peer, true);
            });
        }

        private void giveUp() {
            stopTimers();
            result.completeExceptionally(Failure.unknown(order.stream()
                    .map(peer -> peer + ": " + refusals.getOrDefault(peer, "no answer in time"))
                    .collect(Collectors.joining("; "))));
        }

        private void stopTimers() {
            hedge.cancel();
            deadline.cancel();
        }
    }
}
