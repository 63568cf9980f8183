package dev.shardlog.client.api;

import dev.shardlog.runtime.Done;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Bounds the requests that are under way to one node. Each takes a connection, so a stall would open one for every call, and the
 * handshakes would then outlast their timeouts and be started again and again. Any thread may call.
 *
 * <p>The bound rises while calls keep coming faster than the node answers them. That is an overload, which the node can refuse only
 * if it sees it. A stall brings no answers, and a burst soon brings no more calls, so neither raises it far.
 */
@SuppressWarnings("UndefinedEquals") // Futures are kept by identity.
final class Turns {
    private static final int LEAST_AT_ONCE = 64;
    private static final int MOST_AT_ONCE = 1024;

    private final SequencedSet<CompletableFuture<Done>> waiting = new LinkedHashSet<>();
    private final SequencedMap<CompletableFuture<Done>, Long> runningSinceNs = new LinkedHashMap<>();

    /** Slow requests, which count only against the highest bound. */
    private final Set<CompletableFuture<Done>> excused = new HashSet<>();

    /** One thread at a time gives turns, so requests that end at once do not recurse. */
    private boolean giving;

    private int atOnce = LEAST_AT_ONCE;

    /** Recent answers, each of which lets the bound rise by one. */
    private int credit;

    /** Completes {@code turn} when its request may be sent. */
    void await(CompletableFuture<Done> turn) {
        synchronized (this) {
            if (credit > 0 && runningSinceNs.size() + waiting.size() >= atOnce) {
                credit--;
                atOnce = Math.min(atOnce + 1, MOST_AT_ONCE);
            } else if (runningSinceNs.size() < atOnce / 4) {
                atOnce = Math.max(atOnce - 1, LEAST_AT_ONCE);
            }
            waiting.add(turn);
        }
        give();
    }

    synchronized void answered() {
        credit = Math.min(credit + 1, runningSinceNs.size());
    }

    /** Its request has ended, or will not be sent. */
    void end(CompletableFuture<Done> turn) {
        synchronized (this) {
            waiting.remove(turn);
            runningSinceNs.remove(turn);
            excused.remove(turn);
        }
        give();
    }

    /** The node answers, so requests that began before this time are slow for reasons of their own, and must hold up no others. */
    void excuse(long beforeNs) {
        synchronized (this) {
            while (!runningSinceNs.isEmpty() && runningSinceNs.firstEntry().getValue() - beforeNs < 0) {
                excused.add(runningSinceNs.pollFirstEntry().getKey());
            }
        }
        give();
    }

    synchronized boolean isWaitedFor() {
        return !waiting.isEmpty();
    }

    private void give() {
        synchronized (this) {
            if (giving) {
                return;
            }
            giving = true;
        }
        while (true) {
            CompletableFuture<Done> next;
            synchronized (this) {
                if (waiting.isEmpty() || runningSinceNs.size() >= Math.min(atOnce, MOST_AT_ONCE - excused.size())) {
                    giving = false;
                    return;
                }
                next = waiting.removeFirst();
                runningSinceNs.put(next, System.nanoTime());
            }
            next.complete(Done.DONE);
        }
    }
}
